"""A roll is held for ever by a silent host that got the same patch from an earlier roll.

Breaks P84: "A hold ends by itself or becomes a halt." With `cells` that host is in a cell which the roll does not cover.
"""

from fleet import main, until, within
from roll_scenes import FORM, RolledFleet


def check():
    shape = {"racks_per_cell": 1} if FORM == "cells" else {}
    fleet = RolledFleet(flags={"stuck-after-s": 5}, **shape)
    fleet.start()
    assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 60)["state"] == "completed"
    fleet.fault("cut", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
    roll = fleet.roll(["r1h0"], soak_s=0, patch_deadline_s=5)
    if not within(40, lambda: fleet.get(roll)["halted"]):
        return f"after eight times its patience, the roll is {fleet.story(roll)}"
    assert "r0h0" in fleet.get(roll)["reason"], fleet.story(roll)
    fleet.post("hosts/r0h0/cordon")
    fleet.post(roll + "/change", patch_deadline_s=600)
    fleet.post(roll + "/resume")
    if fleet.outcome(roll, 60)["state"] != "completed":
        return f"the host is cordoned, and the roll is {fleet.story(roll)}"


main(check)
