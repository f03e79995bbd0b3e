"""A controller's temporary folder hangs as a real VM's before-move command is due. Its cell then answers nothing.

With `control` the folder is sound.
"""

import os

from enrolled_rig import CONTROL
from fleet import Fleet, until, within
from libvirt_rig import run

from tests.lab import sandbox, system
from tests.lab.linux.domain import domain_xml


def check():
    fleet = Fleet(racks=1, real_vms=True, flags={"before-move-command": "true"})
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
        answers = lambda: fleet.call("GET", "/v1/vms/vm")[0] == 200
        if within(3, lambda: not answers()) and not within(15, answers):
            return "the cell has answered nothing for 15 s"
    finally:
        os.close(server)


run(check)
