"""A host that fails in the roll of a later level is said to have failed with its old one, whose roll is then held.

Breaks P151 and P84.

Scene: r0h0 is the pilot of every patch. While level `new` is rolled over the rest, its patch command fails for level `next`, and changes nothing.
With `control` r0h0 never had `new`.
"""

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import PATCH, RolledFleet


def check():
    patch = shell_script("flash", 'test "$FERRY_PATCH_LEVEL" = next && exit 1' + PATCH)
    fleet = RolledFleet(racks=1, hosts_per_rack=3, flags={"patch-command": patch})
    fleet.start()
    if not CONTROL:
        assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 30)["state"] == "completed"
    roll = fleet.roll(["r0h1", "r0h2"], soak_s=600)
    until(lambda: fleet.get(roll)["hosts"]["done"], "its canary", 30)
    assert fleet.outcome(fleet.roll(["r0h0"], patch_level="next"), 30)["halted"]
    if within(4, lambda: fleet.get(roll).get("held")):
        answer = fleet.call("POST", "/v1/vms", {"id": "a", "host": "r0h1", "memory_mib": 4})
        return f"the roll of `new` is {fleet.story(roll)}, and a creation gets {answer}"


if __name__ == "__main__":
    main(check)
