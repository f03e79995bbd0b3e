"""A cell that gives up while a canary soaks empty never ends that soak, and the other cells wait for it for ever.

Breaks P54, P167 and P89.

Scene: a best-effort roll covers two cells. The first proves one kind of hardware, and patches a cordoned canary of the other.
It then gives up on a guest that may never move. With `control` the canary's soak is over by then.
"""

import time

from fleet import ENDED, main, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet

POLICY = {"name": "gpu", "selector": "name=pinned", "never_move": True}
SOAK_S = 1 if CONTROL else 8  # a cell gives up after 5 s


def check():
    rules, flags = {"policies": [POLICY]}, {"stuck-after-s": 10}
    fleet = RolledFleet(hosts_per_rack=3, racks_per_cell=1, rules=rules, flags=flags)
    for host in ("r0h1", "r0h2"):
        fleet.hosts[host].flags["labels"] = "hardware=gpu"
    fleet.after_flash = lambda host: time.sleep(SOAK_S * (host == "r0h0"))
    fleet.start()
    for name in ("pinned", "free"):
        fleet.boot(name, "r0h2", 4)
    fleet.post("hosts/r0h0/cordon")
    roll = fleet.roll(["r0", "r1h0"], soak_s=SOAK_S, must_fit=False)
    until(lambda: fleet.get(roll)["hosts"]["done"] >= 2, "both canaries", 40)
    shown = fleet.outcome(roll, 25)
    say(fleet.story(roll), shown.get("canary"), fleet.concerns())
    if shown["state"] not in ENDED:
        flashed = [one["host"] for one in fleet.flashes]
        return f"25 s later the roll has patched only {flashed}, and is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
