"""A job that a backup brings back is cancelled, and opens a host that an operator has cordoned since.

Promise: P21, nothing is put back in service from a stored record.

Scene: a backup is taken while an evacuation, or with `roll` a roll, waits for room for a host's guest. The job is cancelled, and later the host is cordoned.
The backup is restored, and the job is cancelled again, as its reason advises.

Cause: a cancelled job opens each host that it had begun to empty (core/fleet/jobs/jobs.cc), and only the store knew of the cordon.

With `control` the cordon is from before the backup and has been lifted, so the host must open.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1, flags={"before-move-command": shell_script("refuse", "exit 1")})
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    host = lambda: fleet.get("hosts/r0h0")
    fleet.boot("db", "r0h0")
    if "control" in sys.argv:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        fleet.post("hosts/r0h0/uncordon")
    kind = "rolling" if "roll" in sys.argv else "evacuate"
    job = fleet.post("jobs", kind=kind, hosts=["r0h0"])["id"]
    state = lambda: fleet.get(f"jobs/{job}")["state"]

    def cancel():
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: state() == "cancelled", "the job's end", 60)

    until(lambda: host()["state"] == "draining", "the host's turn", 30)
    assert member.ask_store("backup", backup).returncode == 0
    cancel()
    until(lambda: host()["state"] == "in_service", "the host to open", 30)
    if "control" not in sys.argv:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        until(lambda: fleet.hosts["r0h0"].ask().get("cordoned"), "the agent's cordon", 30)

    member.stop_store()
    assert member.ask_store("recover", "--from", backup).returncode == 0
    member.boot()
    until(lambda: state() == "paused", "the restored job", 60)
    until(lambda: host()["reachable"], "the host", 60)
    cancel()
    if "control" in sys.argv:
        if not within(30, lambda: host()["state"] == "in_service"):
            return f"r0h0 stays closed for a cordon that was lifted: {host().get('reason')}"
    elif within(3, lambda: host()["state"] == "in_service"):
        fleet.boot("web", "r0h0")
        return f"cancelling the restored job ({kind}) lifted the cordon of r0h0, which took a guest"


main(check)
