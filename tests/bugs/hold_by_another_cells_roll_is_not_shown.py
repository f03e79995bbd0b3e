"""A roll that another cell's roll holds has no `held`, and no concern names it.

Breaks Q86 and P89.

Scene: a roll halts for a host that rebooted by itself. A second roll of that level is submitted in another cell. With `control` there is one cell.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks_per_cell=2 if CONTROL else 1)
    fleet.start()
    first = fleet.roll(["r0h0"], soak_s=600)
    until(lambda: fleet.get(first)["hosts"]["done"], "the patch", 30)
    fleet.reboot("r0h0")
    until(lambda: fleet.get(first)["halted"], "the halt", 30)
    time.sleep(1.5)  # a halt may take a second to reach the other cells
    second = fleet.roll(["r1"])
    until(lambda: "the same patch" in fleet.get(second).get("reason", ""), "the hold", 30)
    say(fleet.get("status")["concerns"])
    if not fleet.get(second).get("held"):
        return f"the roll is {fleet.story(second)}, but has no `held`"


if __name__ == "__main__":
    main(check)
