"""A controller is dead, and that is announced. The first controller restarts, and announces that the concern has cleared.

The other is still dead. A controller that has just started takes every heartbeat in the store for a fresh one.
With `control` the controller that restarts is not the first.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, controllers=3)
    fleet.start()
    told = lambda: [
        e for e in events(fleet) if e.get("concern", {}).get("kind") == "controller_dead"
    ]
    fleet.controllers["c2"].crash()
    until(lambda: told() and told()[-1]["state"] != "cleared", "the concern", 30)
    before = len(told())
    for _ in range(2):
        fleet.controllers["c1" if CONTROL else "c0"].crash()()
        time.sleep(5)
        if cleared := [e for e in told()[before:] if e["state"] == "cleared"]:
            return f"c2 is still dead, and after a restart of another an event says: {cleared[0]['message']}"


main(check)
