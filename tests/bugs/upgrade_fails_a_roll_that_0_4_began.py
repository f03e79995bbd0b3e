"""A roll with a level that 0.4 began fails a sound host once its controller is upgraded.

Its command reboots the host, waits for it and exits with 0, which is all that 0.4 asks (P66). Breaks P81 and P85.
With `control` the controller restarts as 0.4.
"""

import roll_scenes
from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import PATCH, RolledFleet
from stored_rolls import store_as_0_4_0

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    roll_scenes.PATCH = PATCH.replace('echo "ferry: no reboot is pending"', "")
    fleet = RolledFleet(racks=1)
    fleet.controllers["c0"].programs = OLD
    fleet.start()
    fleet.boot("web", "r0h1")
    roll = fleet.roll(soak_s=600, patch_deadline_s=8, not_before=4e9)
    store_as_0_4_0(fleet, roll, not_before=0)
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    fleet.controllers["c0"].programs = OLD if CONTROL else None
    fleet.elect()
    fleet.post(roll + "/change", soak_s=1)
    if fleet.outcome(roll, 40)["state"] != "completed":
        return f"after the upgrade the roll is {fleet.story(roll)}"


main(check)
