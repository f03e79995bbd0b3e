"""A VM is shut down while its host's agent is paused, and the host then loses power. The VM is shown as lost.

Cause: nothing on the host's disk tells this from a VM that ran until the power failed.
"""

import os
import signal

from fleet import Fleet, until
from libvirt_rig import domain_xml, run


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    fleet.post("vms", id="db", host="r0h0", domain=domain_xml("db", 32, 1))
    db, host = lambda: fleet.get("vms/db"), fleet.hosts["r0h0"]
    until(lambda: db()["state"] == "running", "db to run", 120)
    os.kill(host.process.pid, signal.SIGSTOP)
    assert host.libvirt.virsh("destroy", "db") == ""
    fleet.reboot("r0h0")
    until(lambda: db()["state"] in ("lost", "shut_down"), "a verdict", 120)
    if db()["state"] != "shut_down":
        return f"db was shut down, and is shown as lost: {db()['reason']}"


run(check)
