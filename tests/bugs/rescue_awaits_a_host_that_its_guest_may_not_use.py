"""An urgent evacuation does nothing about a guest for as long as a roll patches a host that the guest's policy forbids.

Breaks P104 and P167: an urgent evacuation waits for no other job, and follows `if_unmovable` once it has done all else.

Scene: the guest's policy allows only the hosts of its own rack, which has one. That host is rescued while a roll patches a host of another rack.
With `control` there is no roll.

Cause: awaits_another_roll did not look at the policy's `hosts`.
"""

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.lab import sandbox

WATCH_S = 70  # a job waits for any silent host for 60 s


def check():
    told = sandbox.ROOT / "told"
    policy = {"name": "licensed", "hosts": "rack=r1", "if_unmovable": "command"}
    flags = {"unmovable-command": shell_script("unmovable", f"touch {told}")}
    fleet = RolledFleet(600, {"policies": [policy]}, flags, racks=3, hosts_per_rack=1)
    fleet.start()
    fleet.boot("guest", "r1h0", 4)
    if not CONTROL:
        fleet.roll(["r0h0"], soak_s=1)
        until(lambda: fleet.flashes, "the patch", 30)
    rescue = fleet.job("evacuate", hosts=["r1h0"], urgent=True, must_fit=False)
    if not within(WATCH_S, told.exists):
        return f"after {WATCH_S} s the policy has not been followed, and the rescue is {fleet.story(rescue)}"


if __name__ == "__main__":
    main(check)
