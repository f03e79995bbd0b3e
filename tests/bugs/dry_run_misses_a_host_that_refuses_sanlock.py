"""A VM is under sanlock, which its host allows and the only other host does not. A dry run fits, and the job can't move it.

Breaks P150 and Q77. With `control` both hosts allow it. A socket of this script's stands for that daemon, as in missing_guard_fails_open.
With `slow` the source's libvirtd is slow to answer, and the dry run comes as soon as the VM is created.
Cause: `vm-risks` is in no host's offers, and sanlock in no VM's needs. Only the destination's ferry-qemu refuses.
"""

import socket
import sys
import time

from fleet import Fleet, until
from libvirt_rig import STORAGE, domain_xml, relay, run
from small_vms import CONTROL, one_line

COUNT_SNAPSHOTS = 187  # as libvirt's protocol numbers that call, which is late in each look


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, real_vms=True)
    STORAGE.mkdir(exist_ok=True)
    a, b = fleet.hosts.values()
    for host in a, b:
        host.flags["vm-folders"] += f",{STORAGE}"
        host.flags["vm-devices"] = "serial:unix"
        if any(word.startswith("--vm-risks") for word in host.command()):
            host.flags["vm-risks"] = "root-qemu" + ",sanlock" * (CONTROL or host is a)
    fleet.start()
    with socket.create_server(str(path := STORAGE / "sanlock.sock"), family=socket.AF_UNIX):
        port = f"<serial type='unix'><source mode='connect' path='{path}'/></serial>"
        (file := STORAGE / "web.xml").write_text(domain_xml("web", 32, 1, devices=port))
        for host in a, b:
            until(
                lambda: "with" in fleet.get(f"hosts/{host.name}").get("hypervisor", ""), "QEMU", 60
            )
        if "slow" in sys.argv:
            relay(a, lambda earlier, call: time.sleep(2 * (call == COUNT_SNAPSHOTS)))
        done = fleet.ferry(f"vm create web --host {a.name} --domain {file}")
        assert done.returncode == 0, done.text
        if "slow" not in sys.argv:
            until(lambda: "web" in a.libvirt.domains("--persistent"), "its definition", 30)
        if fleet.ferry(f"evacuate {a.name} --dry-run").returncode != 0:
            assert not CONTROL
            return None
        if (done := fleet.ferry(f"evacuate {a.name} --timeout 25")).returncode != 0:
            why = {move.get("reason") for move in fleet.get("migrations")["items"]}
            return f"the dry run fitted, and the job exits with {done.returncode}: {one_line(why)}"


run(check)
