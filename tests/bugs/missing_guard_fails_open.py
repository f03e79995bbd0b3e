"""A host takes or moves real VMs although one of their guards is missing, and no setting has allowed that.

    root     libvirt runs QEMU as root, so a VM that breaks out of it can stall every move of the host
    sanlock  a lease's version is not handed on. A socket of this script's stands for that daemon
"""

import socket
import sys

from libvirt_rig import STORAGE, LinuxAgents, result_of, run, until


def restart(bed, host, risks):
    host.flags["vm-risks"] = risks
    bed.heal(bed.fault("crash", host.name))


def root():
    bed = LinuxAgents(flags={"r0h0": {"vm-risks": None}}, hosts_per_rack=2)
    if "vm-risks" not in str(bed.create_tiny()):
        return "a host whose QEMU runs as root took a VM"
    restart(bed, bed.a, "root-qemu")
    bed.await_libvirt(bed.a)
    bed.move(bed.create_tiny()).completes()


def sanlock():
    flags = {name: {"vm-devices": "serial:unix"} for name in ("r0h0", "r0h1")}
    bed = LinuxAgents(flags=flags, hosts_per_rack=2)
    with socket.create_server(str(path := STORAGE / "sanlock.sock"), family=socket.AF_UNIX):
        port = f"<serial type='unix'><source mode='connect' path='{path}'/></serial>"
        assert not isinstance(vm := bed.create_tiny(devices=port), str), vm
        if result_of(bed.move(vm))[0] == "COMPLETED":
            return "a VM under sanlock was moved"
        until(lambda: "vm-risks" in vm.condition().get("unmovable", ""), "the reason", 30)
        for host in bed.a, bed.b:
            restart(bed, host, "root-qemu,sanlock")
        bed.move(bed.create_tiny(devices=port)).completes()


run(sanlock if "sanlock" in sys.argv else root)
