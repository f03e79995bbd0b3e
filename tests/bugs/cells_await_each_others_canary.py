"""Two cells of a roll each wait for the other to try one kind of hardware, for ever, if the later cell also has a second kind.

Breaks P54, P160 and P167.

Scene: the first cell's guest is under notice, so the second begins to empty a canary. The notice ends before that host is empty.
With `pinned` there is no notice, and the host of the second kind has a guest whose policy says `skip_host`. With `control` there is one kind.
"""

import time

from fleet import ENDED, main, within
from promise_scenes import CONTROL, say
from roll_scenes import FORM, RolledFleet

NOTICE = {"name": "gold", "selector": "name=a", "notice_s": 5}
PINNED = {"name": "gpu", "selector": "name=c", "never_move": True, "if_unmovable": "skip_host"}


def check():
    rules = {"policies": [PINNED if FORM == "pinned" else NOTICE]}
    fleet = RolledFleet(hosts_per_rack=3, racks_per_cell=1, rules=rules)
    if not CONTROL:
        fleet.hosts["r1h1"].flags["labels"] = "hardware=gpu"
    fleet.start()
    for name, host, mib in (("a", "r0h0", 2), ("b", "r1h0", 8), ("c", "r1h1", 10)):
        fleet.boot(name, host, mib, accesses_per_s=20)
    start = time.time() + 2  # by when each cell has heard of the other
    roll = fleet.roll(
        ["r0h0", "r1h0", "r1h1"], soak_s=1, max_hosts_down=2, bandwidth_mbit=10, not_before=start
    )
    if not within(35, lambda: fleet.flashes):
        say(fleet.concerns())
        return f"after 35 s no host has been patched, and the roll is {fleet.story(roll)}"
    if fleet.outcome(roll, 40)["state"] not in ENDED:
        return f"the roll is still {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
