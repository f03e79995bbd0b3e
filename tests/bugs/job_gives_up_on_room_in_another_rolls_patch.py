"""A job says that its guests fit nowhere while the room is only down for another roll's patch.

Breaks P54 and P167.

Scene: the only spare host is patched by one roll, which takes 15 s. A second roll, which fitted when it was submitted, starts meanwhile, and fails.
With `command` it runs the unmovable command instead. With `control` one roll covers both hosts.
"""

import time

from fleet import main, shell_script
from promise_scenes import CONTROL, say
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox


class SlowFleet(RolledFleet):
    def flash(self, host, level):
        time.sleep(15 * (host == "r0h0"))
        return super().flash(host, level)


def check():
    given_up = sandbox.ROOT / "given-up"
    policy = {"name": "all", "selector": "name", "if_unmovable": FORM or "fail"}
    flags = {"unmovable-command": shell_script("unmovable", f"echo $1 $FERRY_REASON >{given_up}")}
    fleet = SlowFleet(racks=1, hosts_per_rack=2, rules={"policies": [policy]}, flags=flags)
    fleet.start()
    fleet.boot("guest", "r0h1", 4)
    roll = fleet.roll(["r0h1"] + ["r0h0"] * CONTROL, soak_s=1, not_before=time.time() + 3)
    if not CONTROL:
        assert fleet.outcome(fleet.roll(["r0h0"], soak_s=1), 50)["state"] == "completed"
    state = fleet.outcome(roll, 50)["state"]
    say(fleet.story(roll))
    if given_up.exists():
        return (
            f"the unmovable command ran in the other roll's patch: {given_up.read_text().strip()}"
        )
    if state != "completed":
        return f"r0h0 is back and empty, but the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
