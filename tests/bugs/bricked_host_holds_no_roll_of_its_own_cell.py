"""A roll halts because its patch bricked a host, but another roll of that level in the same cell goes on flashing.

Breaks P84 and P69. In any other cell that roll is held.

Scene: each of two racks of one cell has a roll of one level. The first roll's canary never comes back, so it halts. Then the second is submitted.
With `failed` the patch command fails instead. With `control` each rack is a cell.
"""

import time

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL, say
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox


def check():
    runs = sandbox.ROOT / "runs"
    runs.touch()
    patch = shell_script("flash", f"echo $1 >>{runs}; exit {int(FORM == 'failed')}")
    fleet = RolledFleet(racks_per_cell=1 if CONTROL else 2, flags={"patch-command": patch})
    fleet.start()
    first = fleet.roll(["r0"], patch_deadline_s=6)
    canary = until(lambda: runs.read_text().split(), "the first patch", 30)[0]
    if FORM != "failed":
        fleet.hosts[canary].power_off()
    until(lambda: fleet.get(first)["halted"], "the halt", 40)
    time.sleep(1.5)  # a halt may take a second to reach the other cells
    second = fleet.roll(["r1"])
    within(8, lambda: len(runs.read_text().split()) > 1)
    say(fleet.story(first), fleet.story(second))
    if later := runs.read_text().split()[1:]:
        return f"one roll is {fleet.story(first)}, and another of that level then flashed {later}"


if __name__ == "__main__":
    main(check)
