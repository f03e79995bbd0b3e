"""A roll by hand is paused for longer than its patch deadline, and a host that was told not to be patched is then failed.

Its agent only restarts. With `reboot` the operator finishes a flash that began before the pause. Breaks P85.
With `control` nothing happens to the host.
"""

import time

from admitted_rig import crash_agent
from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1)
    fleet.start()
    roll = fleet.roll(soak_s=1, patch_deadline_s=8)
    (name,) = until(fleet.due, "the canary", 30)
    fleet.post(roll + "/pause")
    time.sleep(9)  # the deadline
    assert not fleet.get(roll).get("failures")
    if FORM and not CONTROL:
        fleet.flash(name)
    elif not CONTROL:
        crash_agent(fleet, name)
    if within(4, lambda: fleet.get(roll).get("failures")):
        return f"{name} only waited for its roll, which is now {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
