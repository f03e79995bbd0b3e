"""A roll that a backup brings back, though it is paused, opens a host that an evacuation has closed since. Its next reboot kills a guest.

Promise: P83, a host that was called safe stays closed through reboots and a lost store, and a roll does not open a host that an evacuation closed;
P21, nothing is put back in service from a stored record; rolls.md, "no lost store can give it guests between two reboots".

Scene: there is no patch command. A backup is taken while a roll waits for its host to be patched by hand. The roll ends. Later the host is evacuated for
work that takes two reboots, and before the first the backup is restored. The paused roll takes that reboot for its own patch, and opens the host.

Cause: advance_patching (core/fleet/jobs/jobs.cc) takes any later boot for the end of the patch, if there is no command, whatever the store's age, the job's
state and the order that closed the host.

With `cordon`, the backup is from during the health command, and a later cordon is lifted. With `cancel` too, the restored roll is cancelled.
The argument `control` takes the backup before the roll.
"""

from fleet import *


def check():
    gate = sandbox.ROOT / "gate"
    health = shell_script("health", f"until [ -e {gate} ]; do sleep 0.1; done")
    fleet = Fleet(racks=1, flags={"health-command": health})
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    host = lambda: fleet.get("hosts/r0h0")
    moment = "control" if "control" in sys.argv else "health" if "cordon" in sys.argv else "patch"

    def back_up_at(now):
        assert now != moment or member.ask_store("backup", backup).returncode == 0

    back_up_at("control")
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=1)["id"]
    until(lambda: host()["state"] == "patching", "the host's turn", 30)
    back_up_at("patch")
    fleet.reboot("r0h0", level="new")
    until(lambda: "health" in host().get("reason", ""), "the health command", 30)
    back_up_at("health")
    gate.touch()
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0

    if "cordon" in sys.argv:
        fleet.boot("db", "r0h0")
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
    else:
        assert fleet.ferry("evacuate r0h0").returncode == 0
        assert fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 30").returncode == 0
    time.sleep(2)
    assert host()["state"] != "in_service"

    member.stop_store()
    assert member.ask_store("recover", "--from", backup).returncode == 0
    member.boot()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "paused", "the restored roll", 60)
    until(lambda: host()["reachable"], "the host", 60)
    if "cancel" in sys.argv:
        fleet.post(f"jobs/{job}/cancel")
    if "cordon" not in sys.argv:
        assert fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 30").returncode == 0
        fleet.reboot("r0h0")
    if not within(5, lambda: host()["state"] == "in_service"):
        return None
    state = fleet.get(f"jobs/{job}")["state"]
    fleet.boot("web", "r0h0")
    if "cordon" in sys.argv:
        return f"the restored roll is {state}, and lifted the cordon of r0h0, which took a guest"
    return f"the restored roll is {state}, and opened r0h0, whose next reboot killed {fleet.reboot('r0h0')}"


main(check)
