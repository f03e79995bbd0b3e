"""A replacement for c2 is given the leader's folder, and so starts under its name. The two take its cell from each other for ever.

Breaks P17, P41 and P129. With `paused` the leader is frozen until the other has taken its name. With `moved` it has died, so the other must run on.
"""

import sys

from fleet import Fleet, main, until, within
from promise_scenes import leader_of


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    leader = leader_of(fleet)
    other = next(one for one in reversed(fleet.controllers.values()) if one is not leader)
    gave_way = lambda one: f"{leader.name} already runs at" in one.log_path.read_text()
    elections = lambda: other.log_path.read_text().count('"state":"elected"')
    other.flags["tls-dir"] = leader.flags["tls-dir"]
    start = other.crash()
    before = elections()
    if len(sys.argv) == 1:
        start()
    else:
        frozen = fleet.fault("crash" if "moved" in sys.argv else "pause", leader.name)
        until(lambda: len(fleet.get("status")["controllers"]) == 1, "one to be left", 60)
        start()
        if not within(60, lambda: len(fleet.get("status")["controllers"]) == 2):
            return f"{leader.name} can't start at another address"
        if "moved" in sys.argv:
            return None
        frozen.end()
    if not within(30, lambda: gave_way(leader) or gave_way(other)):
        return f"both run on, and the newcomer has been elected {elections() - before} times"
    if within(3, lambda: gave_way(leader) and gave_way(other)):
        return "both gave way"


main(check)
