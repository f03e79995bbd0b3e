"""A guest is lost with its host's power, and a backup from before that is restored. The host can't tell of it, since its disk is empty.

The guest gets 404 or, with `older`, is only presumed lost. With `silent` the host never returns, and the power probe has stopped working.
Breaks P6 and P30.
"""

import sys

from admitted_rig import back_up, restore, state_of
from fleet import Fleet, main, until, within


def check():
    fleet = Fleet()
    fleet.start()
    if "older" not in sys.argv:
        back_up(fleet)
    fleet.boot("db", "r0h0")
    if "older" in sys.argv:
        back_up(fleet)
    outage = fleet.fault("power_off", "r0h0", disk="empty")
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 60)
    controller = fleet.controllers["c0"]
    if "silent" in sys.argv:
        controller.flags["power-probe"] = "false"
    restore(fleet, lambda: "silent" in sys.argv or outage.end())
    controller.restart()
    until(lambda: fleet.get("hosts/r1h1")["reachable"], "a leader", 60)
    if not within(20, lambda: state_of(fleet, "db") == "lost"):
        return f"db was lost, and 20 s after the restore the answer is {state_of(fleet, 'db')}"


main(check)
