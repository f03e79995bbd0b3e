"""A host with a stolen key claims another's guest, with no grant, in its first report to a new leader.

The guest can't be moved until an operator settles the conflict. With `restored` the guest has died with its host,
and a backup is restored; it is then shown as running on the liar. Breaks P29 and P124.
"""

import sys
import time

from admitted_rig import back_up, restore, state_of
from fleet import Fleet, in_background, main, until, within

from tests.lab.fleet.liar import Liar


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r1h0")
    back_up(fleet)
    controller, thief = fleet.controllers["c0"], fleet.hosts["r0h0"]
    spec = {"vm": fleet.get("vms/db")["uid"], "name": "db", "pages": 4096, "vcpus": 1}
    claims = [{"guests": [{"spec": spec, "generation": 2, "state": "RUNNING"}]}]
    liar = Liar("r0h0", "r0", "cell0", int(thief.ask()["incarnation"]))

    def lie():
        for _ in range(1200):
            liar.report(controller, lambda: claims, for_s=60)
            time.sleep(0.05)

    thief.crash()
    if "restored" in sys.argv:
        restore(fleet, fleet.hosts["r1h0"].power_off)
    start = controller.crash()
    in_background(lie)
    start()
    until(lambda: liar.reports_heeded > 3, "the leader to hear the liar", 60)
    if "restored" in sys.argv:
        if within(20, lambda: state_of(fleet, "db") == "running"):
            return "the dead guest is shown as running on the liar"
    elif within(20, lambda: state_of(fleet, "db") == "conflict"):
        return "a claim with no grant holds the guest in conflict"


main(check)
