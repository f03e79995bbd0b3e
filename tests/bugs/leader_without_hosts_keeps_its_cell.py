"""A leader reaches the store but none of its hosts. It keeps its cell, though another controller reaches them all.

With `two`, a second controller is cut off from the hosts too.
"""

import sys

from fleet import Fleet, main, within


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    fleet.boot("web", "r0h0")
    leader = lambda: fleet.get("status")["cells"][0].get("leader")
    cut_off = [leader()]
    if "two" in sys.argv:
        cut_off.append(min(set(fleet.controllers) - set(cut_off)))
    for controller in cut_off:
        for host in fleet.hosts:
            fleet.fault("cut", (controller, host))
    if not within(45, lambda: leader() not in (None, "", *cut_off)):
        return f"{leader()} still leads a cell of which it reaches no host"
    if not within(30, lambda: fleet.get("hosts/r0h1")["reachable"]):
        return "the next leader reaches no host either"


main(check)
