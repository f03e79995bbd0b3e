"""A host that still runs a patch which has halted a roll gets guests, once its level file has been rewritten for a rollback that awaits its reboot.

Breaks P84, and rolls.md: while a roll is held, "no guest goes to a host that has the patch".

Scene: r0h0 has booted with the level `bad`, and a roll to that level halts on r0h2. The old level is written to r0h0's file, and nothing is rebooted.
r0h1 is evacuated, and only r0h0 has room. With `control` the file is left alone.

Cause: State::note_patch_level then reported no level, and is_suspect (core/fleet/jobs/guard.cc) and shows_level (health.cc) go by the reported one.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"patch-command": "false"})
    level_file = fleet.hosts["r0h0"].patch_level_file
    level_file.write_text("bad\n")
    fleet.start()
    fleet.boot("db", "r0h1")
    roll = fleet.post("jobs", kind="rolling", hosts=["r0h2"], patch_level="bad", soak_s=0)["id"]
    until(lambda: fleet.get(f"jobs/{roll}")["state"] == "halted", "the roll to halt", 60)
    if not CONTROL:
        level_file.write_text("unpatched\n")
    time.sleep(3)
    fleet.post("jobs", kind="evacuate", hosts=["r0h1"], must_fit=False)
    if within(8, lambda: fleet.get("vms/db")["host"] == "r0h0"):
        return "db was moved to r0h0, which still runs the patch that has halted a roll"


main(check)
