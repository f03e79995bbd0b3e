"""A roll that old disks bring back opens a host that an evacuation has closed since. Its next reboot kills a guest.

Promise: P83, a host that was called safe stays closed through reboots and a lost store, and a roll does not open a host that an evacuation closed;
P14; rolls.md, "no lost store can give it guests between two reboots".

Scene: there is no patch command. The store's disk is copied while a roll waits for its host to be patched by hand. The roll ends. Later the host is evacuated
for work that takes two reboots, and before the first the old disk comes back. The roll takes that reboot for its own patch, and opens the host.

Cause: advance_patching (core/fleet/jobs/jobs.cc) takes any later boot for the end of the patch, if there is no command. When it finds the host safe in another
boot than its record's, it adopts that boot, though the host's `closed_by` names an order that came after the record.

With `late`, the old disk comes back after the first reboot. With `resume`, a backup is restored and the roll is resumed. The argument `control` copies the disk before the roll.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    state = lambda: fleet.get("hosts/r0h0")["state"]
    member.remember_disk()
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=1)["id"]
    until(lambda: state() == "patching", "the host's turn", 30)
    assert member.ask_store("backup", backup).returncode == 0
    if "control" not in sys.argv:
        member.remember_disk()
    fleet.reboot("r0h0", level="new")
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    assert fleet.ferry("evacuate r0h0").returncode == 0
    time.sleep(2)

    if "resume" in sys.argv:
        member.stop_store()
        assert member.ask_store("recover", "--from", backup).returncode == 0
        member.boot()
        until(lambda: fleet.get(f"jobs/{job}")["state"] == "paused", "the job to come back", 60)
        fleet.post(f"jobs/{job}/resume")
    elif "late" in sys.argv:
        start = member.power_off("old")
        fleet.reboot("r0h0")
        start()
    else:
        member.power_off("old")()
    if "late" not in sys.argv:
        until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[1].get("reachable"), "the host", 60)
        within(10, lambda: fleet.get(f"jobs/{job}")["halted"])
        fleet.reboot("r0h0")
    else:
        until(lambda: fleet.get(f"jobs/{job}")["state"] != "running", "the old roll's end", 60)
    if not within(10, lambda: state() == "in_service"):
        return None
    fleet.boot("web", "r0h0")
    return (
        f"the old roll opened the evacuated r0h0, whose next reboot killed {fleet.reboot('r0h0')}"
    )


main(check)
