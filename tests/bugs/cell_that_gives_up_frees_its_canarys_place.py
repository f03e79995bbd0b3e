"""Once a cell has given up on one kind of hardware, the next cell patches the other kind while that kind's canary still soaks.

Breaks P70 and P86.

Scene: a best-effort roll covers two cells. The first cell's canary carries a guest, and its host of other hardware has one that may never move.
With `control` that guest's policy says `wait`.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet

POLICY = {"name": "gpu", "selector": "name=pinned", "never_move": True}


def check():
    rules = {"policies": [POLICY | {"if_unmovable": "wait" if CONTROL else "fail"}]}
    fleet = RolledFleet(racks_per_cell=1, rules=rules)
    fleet.hosts["r0h1"].flags["labels"] = "hardware=gpu"
    fleet.start()
    for name in ("pinned", "free"):
        fleet.boot(name, "r0h1", 4)
    roll = fleet.roll(soak_s=600, max_hosts_down=2, must_fit=False)
    until(lambda: fleet.get("vms/free")["host"] == "r0h0", "the canary's guest", 30)
    within(20, lambda: fleet.flashes[1:])
    say(fleet.story(roll), fleet.get(roll)["canary"])
    if fleet.flashes[1:]:
        return f"{fleet.flashes[1]['host']} was patched in the first 20 s of its canary's soak of 600 s"


if __name__ == "__main__":
    main(check)
