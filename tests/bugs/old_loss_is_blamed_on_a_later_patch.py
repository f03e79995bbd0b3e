"""A guest that died before its host had a patch halts a roll of that patch.

Scene: while a roll waits in cell1, a guest dies on r0h0, which another roll then patches. The controller restarts.
With `near`, both rolls are in one cell.

Breaks P69, and rolls.md, "A guest that dies on an unpatched host".
"""

from fleet import main, until
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(racks_per_cell=2 if FORM == "near" else 1)
    fleet.start()
    fleet.boot("old", "r0h0", 4)
    roll = fleet.roll(["r1h0"], soak_s=600)
    until(lambda: fleet.get(roll)["hosts"]["done"], "the roll's patch", 60)
    fleet.hosts["r0h0"].kill_guest()
    until(lambda: fleet.get("vms/old")["state"] == "lost", "the loss", 30)
    other = fleet.roll(["r0h0"], soak_s=0)
    until(lambda: fleet.get(other)["hosts"]["done"], "the other roll's patch", 60)
    fleet.elect()
    fleet.post(roll + "/change", soak_s=2)
    if fleet.outcome(roll, 40)["state"] != "completed":
        return f"the guest died before its host's patch, and the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
