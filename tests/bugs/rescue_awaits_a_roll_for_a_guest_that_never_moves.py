"""An urgent evacuation does nothing about a `never_move` guest for as long as any roll in its cell has a host down.

Breaks P104 and P167: an urgent evacuation waits for no other job, and follows `if_unmovable` once it has done all else. No room could help this guest, and r0h2 is empty.

Scene: a roll patches r0h0, which takes long. r0h1 is rescued meanwhile. Its guest may never move, and has the policy `command`, or with `fail` that one.
With `control` there is no roll.
"""

from fleet import ENDED, main, shell_script, until, within
from promise_scenes import CONTROL, say
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox


def check():
    told = sandbox.ROOT / "told"
    policy = {"name": "gpu", "never_move": True, "if_unmovable": FORM or "command"}
    flags = {"unmovable-command": shell_script("unmovable", f"touch {told}")}
    fleet = RolledFleet(600, {"policies": [policy]}, flags, racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("guest", "r0h1", 4)
    if not CONTROL:
        fleet.roll(["r0h0"], soak_s=1)
        until(lambda: fleet.flashes, "the patch", 30)
    rescue = fleet.job("evacuate", hosts=["r0h1"], urgent=True, must_fit=False)
    if not within(75, lambda: told.exists() or fleet.get(rescue)["state"] in ENDED):
        say(fleet.concerns())
        return (
            f"after 75 s the policy has not been followed, and the rescue is {fleet.story(rescue)}"
        )


if __name__ == "__main__":
    main(check)
