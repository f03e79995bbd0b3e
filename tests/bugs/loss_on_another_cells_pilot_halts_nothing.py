"""A guest that is lost on a host with the roll's level does not halt the roll, if that host is in another cell.

Breaks Q92 and P84 as the list has them. rolls.md promises this only for the roll's own cells.

Scene: a pilot roll has patched r0h0, and has ended. Its guest dies while a roll of that level soaks its canary in r1.
With `control` the two racks are one cell.
"""

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks_per_cell=2 if CONTROL else 1)
    fleet.start()
    assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 30)["state"] == "completed"
    fleet.boot("a", "r0h0", 4)
    roll = fleet.roll(["r1"], soak_s=5)
    until(lambda: fleet.get(roll)["hosts"]["done"], "its canary", 30)
    fleet.hosts["r0h0"].kill_guest()
    until(lambda: fleet.get("vms/a")["state"] == "lost", "the loss", 30)
    assert len(fleet.flashes) == 2
    if not fleet.outcome(roll, 40)["halted"]:
        return f"a guest was lost on the pilot, and the roll went on, and is {fleet.get(roll)['state']}"


if __name__ == "__main__":
    main(check)
