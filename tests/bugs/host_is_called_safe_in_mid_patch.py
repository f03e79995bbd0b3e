"""A host is called safe to reboot while its patch command still runs, once its roll has been cancelled and the CLI's own advice is followed.

Breaks controller.md: while the patch command runs the host is "the command's alone: `ferry host safe-to-reboot` says no to everybody". A reboot then cuts a flash short.

Scene: a roll is cancelled in mid-patch. `safe-to-reboot` says no, and "Run 'ferry evacuate r0h0'". After that it says yes. With `control` nobody evacuates it.
With `restore` the store is restored from a backup instead, and nobody does anything else.

Cause: only the host's roll and phase held the answer back (may_open_unrebooted, and judge_hosts.cc). CellLeader::answer asked PatchLocks only for `uncordon` and `patched`.
"""

from fleet import *


def check():
    running = sandbox.ROOT / "running"
    command = shell_script("patch", f"touch {running}; while [ -e {running} ]; do sleep 0.1; done")
    fleet = Fleet(racks=1, flags={"patch-command": command})
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    assert member.ask_store("backup", backup).returncode == 0
    roll = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until(running.exists, "the patch", 30)
    if "restore" in sys.argv:
        member.stop_store()
        assert member.ask_store("recover", "--from", backup).returncode == 0
        member.boot()
        until(lambda: fleet.call("GET", f"/v1/jobs/{roll}")[0] == 404, "the restored store", 60)
    else:
        fleet.post(f"jobs/{roll}/cancel")
        until(lambda: fleet.get(f"jobs/{roll}")["state"] == "cancelled", "the roll's end", 30)
        assert fleet.ferry("host safe-to-reboot r0h0").returncode == 5
        if "control" not in sys.argv:
            fleet.ferry("evacuate r0h0 --timeout 5")
    answer = fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 8")
    if answer.returncode == 0 and running.exists():
        return f"while its patch command ran: {answer.text.strip()}"
    running.unlink()
    if not {"restore", "control"} & set(sys.argv):
        if fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 60").returncode != 0:
            return "its patch command has ended, and the evacuated host is not safe to reboot"


main(check)
