"""A roll that is held, because a roll of the same patch has halted in another cell, patches a host when its controller restarts.

The patch command fails on the pilot's host in cell0, and that roll halts. A roll of the same level in cell1 is held, as documented.
The controller is restarted, as by an upgrade. The new leader does not know of the hold until its controller has asked the other cells.
With `control`, nothing is restarted.

Breaks P84, and rolls.md, "When it is held".
Cause: Job::Watch::other_rolls_doubt is not stored, and has_news() (core/fleet/jobs/guard.cc) is always true for a roll in one cell.
"""

from promise_scenes import *


def check():
    log = sandbox.ROOT / "patched"
    log.touch()
    patch = shell_script("patch", f"echo $1 >>{log}; exit 1")
    fleet = Fleet(racks_per_cell=1, flags={"patch-command": patch})
    fleet.start()
    roll = {"kind": "rolling", "patch_level": "bad", "soak_s": 0}
    pilot = fleet.post("jobs", hosts=["r0h0"], **roll)["id"]
    until(lambda: fleet.get(f"jobs/{pilot}")["state"] == "halted", "the pilot to halt", 60)
    until(lambda: fleet.get(f"jobs/{pilot}").get("held"), "the pilot's doubt")
    job = fleet.post("jobs", hosts=["r1h0"], not_before=time.time() + 3, **roll)["id"]
    until(lambda: pilot in fleet.get(f"jobs/{job}").get("reason", ""), "the hold")
    time.sleep(3)
    assert log.read_text().split() == ["r0h0"]
    for restarts in range(1, 3):
        if not CONTROL:
            fleet.controllers["c0"].restart()
        time.sleep(2.5)
        if "r1h0" in log.read_text():
            return f"after restart {restarts}, a held roll gave r1h0 the patch that had halted another roll"


main(check)
