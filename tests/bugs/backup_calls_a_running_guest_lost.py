"""A restored backup shows a running guest as lost, while the host that has it is only silent.

Promise: P30, a guest is shown as lost only if no image of it runs or ever can; P21; P40.

Scene: a host that is only cut off is declared dead, and a backup is taken. The host returns, the loss is retracted, and the guest later moves to
another rack. The backup is restored while that rack's switch reboots. The guest is shown as `lost`, so the operator runs `ferry vm delete`, which does not
ask, and exits with 0. When the rack is back the guest still runs.

Cause: a stored life LOST is final (judge_guests.cc), even if the record is another store's and listed hosts have yet to report.

The argument `control` takes the backup before the declaration.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    state = lambda: fleet.call("GET", "/v1/vms/db")[1].get("state")
    fleet.boot("db", "r0h0")
    assert member.ask_store("backup", backup).returncode == 0
    plug_in = fleet.filters.unplug(["r0h0"])
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "silence", 30)
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: state() == "lost", "the loss", 30)
    if sys.argv[1:] != ["control"]:
        assert member.ask_store("backup", backup).returncode == 0
    plug_in()
    until(lambda: state() == "running", "the retraction", 30)
    fleet.post("hosts/r0h0/uncordon")
    assert fleet.ferry("migrate db --to r1h0 --timeout 60").returncode == 0

    member.stop_store()
    assert member.ask_store("recover", "--from", backup).returncode == 0
    plug_in = fleet.filters.unplug(["r1h0", "r1h1"])
    member.boot()
    time.sleep(15)
    if until(state, "an answer", 60) != "lost":
        return None
    command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, "vm", "delete", "db"]
    deleted = subprocess.run(
        [*command, "--timeout", "5"], stdin=subprocess.DEVNULL, capture_output=True
    )
    plug_in()
    within(15, lambda: state() == "running")
    return (
        f"db ran on r1h0 and was shown as lost; 'vm delete' exited with {deleted.returncode},"
        f" and r1h0 now runs {fleet.processes_on('r1h0')}"
    )


main(check)
