"""A guest that the old, bad patch kills halts the roll of the fix, which has touched neither it nor its host.

Breaks P69 and P85: the death of any other guest stops nothing.

Scene: a roll fails r0h0 for a lost guest, and is cancelled. While the roll of the fix soaks its canary, a second guest dies on r0h0.
With `control` the operator has uncordoned r0h0.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, moves, say
from roll_scenes import RolledFleet

POLICY = {"name": "production", "selector": "name", "never_canary": True}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3, rules={"policies": [POLICY]})
    fleet.start()
    assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 30)["state"] == "completed"
    for name in ("a", "b"):
        fleet.boot(name, "r0h0", 4)
    bad = fleet.roll(["r0h0", "r0h2"], soak_s=600)
    until(lambda: fleet.get(bad)["hosts"]["done"] == 2, "the bad patch", 30)
    fleet.hosts["r0h0"].kill_guest("a")
    until(lambda: fleet.get(bad)["halted"], "the halt", 30)
    fleet.post(bad + "/cancel")
    until(lambda: fleet.get(bad)["state"] == "cancelled", "its end", 30)
    if CONTROL:
        fleet.post("hosts/r0h0/uncordon")
    fix = fleet.roll(patch_level="fixed", soak_s=600)
    until(lambda: fleet.get(fix)["hosts"]["done"] == 1, "the canary of the fix", 30)
    assert fleet.hosts["r0h0"].kill_guest() == ["b"] and not moves(fleet)
    until(lambda: fleet.get("vms/b")["state"] == "lost", "the loss", 30)
    if within(4, lambda: fleet.get(fix)["halted"]):
        say(fleet.concerns())
        return f"the fix has touched neither b nor r0h0, but is {fleet.story(fix)}"


if __name__ == "__main__":
    main(check)
