"""A roll begins a patch that outlasts its window, if the leader changed late in its first patch.

Each patch takes 30 s, and the window is 50 s, so only one fits. With `control` the leader stays.
"""

import time

from fleet import main, until, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(patch_s=30, racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("web", "r0h2")
    end = time.time() + 50
    fleet.roll(soak_s=1, not_after=end, patch_deadline_s=45)
    until(lambda: fleet.flashes, "the first patch", 10)
    time.sleep(22)
    if not CONTROL:
        fleet.controllers["c0"].restart()
    if within(end - time.time(), lambda: len(fleet.flashes) > 1):
        first, second = fleet.flashes[:2]
        return (
            f"the first patch took {first['end'] - first['start']:.0f} s, "
            f"and the roll began the second with {end - second['start']:.0f} s of its window left"
        )


main(check)
