"""A job runs the unmovable command for a guest whose room is only down for a patch, if that patch's roll has been paused.

Breaks P54 and P167: a job waits for the hosts that another roll is patching. A patch that has begun ends, and opens its host, although its roll is paused.

Scene: the only spare host is patched by a roll, which takes 20 s. The roll is paused meanwhile. The other host is then evacuated.
With `control` the roll is left alone.
"""

import time

from fleet import main, shell_script, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet

from tests.lab import sandbox


class SlowFleet(RolledFleet):
    def flash(self, host, level):
        time.sleep(20)
        return super().flash(host, level)


def check():
    given_up = sandbox.ROOT / "given-up"
    policy = {"name": "all", "if_unmovable": "command"}
    flags = {"unmovable-command": shell_script("unmovable", f"echo $1 $FERRY_REASON >{given_up}")}
    fleet = SlowFleet(racks=1, hosts_per_rack=2, rules={"policies": [policy]}, flags=flags)
    fleet.start()
    fleet.boot("guest", "r0h1", 4)
    roll = fleet.roll(["r0h0"], soak_s=1)
    until(lambda: fleet.flashes, "the patch", 30)
    if not CONTROL:
        fleet.post(roll + "/pause")
    evacuation = fleet.job("evacuate", hosts=["r0h1"])
    state = fleet.outcome(evacuation, 60)["state"]
    say(fleet.story(roll), fleet.story(evacuation))
    assert state == "completed", "the room did not come back by itself"
    if given_up.exists():
        return f"the room came back by itself, but the unmovable command had run: {given_up.read_text().strip()}"


if __name__ == "__main__":
    main(check)
