"""A controller's temporary folder hangs as a real VM's before-move command is due. The move outwaits its limit, and raises no concern.

Breaks rolls.md: that command "must succeed within 60 s, or the move is aborted". With `control` the command itself hangs instead.
Cause: CellLeader::seek_approval begins the command's time only once DomainFiles::write has returned.
"""

import os

from enrolled_rig import CONTROL
from fleet import Fleet, until, within
from libvirt_rig import run

from tests.lab import sandbox, system
from tests.lab.linux.domain import domain_xml


def check():
    command = "sleep 600; true" if CONTROL else "true"
    fleet = Fleet(racks=1, real_vms=True, flags={"before-move-command": command})
    fleet.start()
    (folder := sandbox.ROOT / "temporary").mkdir()
    os.environ["TMPDIR"] = str(folder)
    fleet.controllers["c0"].restart()
    del os.environ["TMPDIR"]
    until(lambda: all(host["reachable"] for host in fleet.get("hosts")["items"]), "the hosts", 60)
    fleet.post("vms", id="vm", host="r0h0", domain=domain_xml("vm", 16, 1, machine="pc"))
    until(lambda: fleet.get("vms/vm")["state"] == "running", "the VM to run", 60)
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    if not CONTROL:
        system.syscall("mount", b"hung", os.fsencode(folder), b"fuse", 0, options)
    try:
        fleet.post("jobs", kind="migrate", vm="vm", destination="r0h1")
        guest = lambda: fleet.hosts["r0h0"].ask()["guests"][0]
        until(lambda: guest()["condition"].get("domain"), "its XML to be offered", 60)
        if not within(80, lambda: fleet.get("migrations?state=aborted")["items"]):
            (move,) = fleet.get("migrations")["items"]
            return (
                f"after 80 s the move is still {move['reason']}, "
                f"and the status ends: {fleet.concerns().strip().splitlines()[-1]}"
            )
    finally:
        os.close(server)


run(check)
