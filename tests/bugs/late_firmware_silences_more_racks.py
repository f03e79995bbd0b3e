"""Firmware floods a rack's switch only after its canary has passed. With two racks silent, the roll gives it to a third. Breaks Q89.

Scene: the roll patches one host of each of three racks. The third has a guest that the before-move command keeps until both others are silent.
"""

from fleet import main, shell_script, until, within
from roll_scenes import RolledFleet

from tests.lab import sandbox

MAY_MOVE = sandbox.ROOT / "may-move"


def check():
    flags = {"before-move-command": shell_script("before", f"test -e {MAY_MOVE}")}
    fleet = RolledFleet(racks=3, flags=flags)
    fleet.start()
    fleet.boot("late", "r2h0", 4, more={"host_selector": "rack=r2"}, accesses_per_s=20)
    roll = fleet.roll(["r0h0", "r1h0", "r2h0"], soak_s=0, max_hosts_down=3)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 2, "two patches", 60)
    outages = [fleet.fault("switch_reboot", rack) for rack in ("r0", "r1")]
    until(lambda: fleet.get(roll).get("held"), "the hold", 30)
    MAY_MOVE.touch()
    until(lambda: not fleet.get(roll).get("held"), "the end of the hold", 60)
    if within(25, lambda: fleet.flashes[2:]):
        return "both racks with the patch fell silent, and the roll gave it to a third"
    for outage in outages:
        outage.end()
    if fleet.outcome(roll, 120)["state"] != "completed":
        return f"the racks are back, and the roll is {fleet.story(roll)}"


main(check)
