"""While two cells' leaders can't reach each other, a roll in one goes on flashing a patch that has halted a roll in the other.

Breaks P84 and P13.

Scene: each of two cells has a roll of one level. Their leaders are cut apart, and both still reach the store. One roll's canary reboots by itself.
With `control` there is no cut.
"""

import time

from fleet import main, until, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.lab.plan import scenario


def check():
    fleet = RolledFleet(controllers=3, racks_per_cell=1)
    fleet.start()
    leaders = lambda: {cell.get("leader") for cell in fleet.get("status")["cells"]} - {None}
    until(lambda: len(leaders()) == 2, "two leaders", 40)
    first = fleet.roll(["r0h0"], soak_s=600)
    until(lambda: fleet.get(first)["hosts"]["done"], "the canary", 30)
    start = time.time() + 20
    fleet.roll(["r1h0"], not_before=start)
    time.sleep(1.5)  # cells hear of each other twice a second
    if not CONTROL:
        fleet.injector.inject(scenario.Fault(do="cut"), [tuple(leaders())])
    fleet.reboot("r0h0")
    until(lambda: fleet.get(first)["halted"], "the halt", 30)
    assert time.time() < start - 2, "the halt came too late"
    if within(start + 6 - time.time(), lambda: fleet.flashes[1:]):
        return f"r1h0 was flashed after the roll of that level was {fleet.story(first)}"


if __name__ == "__main__":
    main(check)
