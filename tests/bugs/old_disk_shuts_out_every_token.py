"""A token is replaced by a new one on all controllers. One then comes back with an old disk, whose list has the old token and its old date.

Every controller now refuses the new token, and the old one too, so its holder is locked out of the fleet. Breaks P14 and P13.
With `control` it comes back with its own disk.
"""

import shutil
import sys
import time

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, other = fleet.leader_and_another()
    everyone = list(fleet.controllers.values())
    shutil.copy2(fleet.list_of(other), snapshot := other.folder.parent / "snapshot")
    old = fleet.secret.read_text()
    fleet.secret.write_text(new := "fedcba9876543210")
    fleet.install(fleet.with_it.replace(old, new))
    until(lambda: all(map(fleet.lets_it_in, everyone)) and not fleet.differs(), "the new token", 30)
    time.sleep(1)
    start = other.crash()
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "its death", 30)
    if "control" not in sys.argv:
        shutil.copy2(snapshot, fleet.list_of(other))
    start()
    until(lambda: len(fleet.get("status")["controllers"]) == 3, "its return", 30)
    if not within(5, lambda: not fleet.lets_it_in(leader)) or within(
        15, lambda: fleet.lets_it_in(leader)
    ):
        return None
    taken = lambda: [one.name for one in everyone if fleet.lets_it_in(one)]
    takers = taken()
    fleet.secret.write_text(old)
    return f"after {other.name} came back with an old disk, the new token works at {takers} and the old one at {taken()}"


main(check)
