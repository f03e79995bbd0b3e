"""A real VM is stopped for a move while `virsh blockpull` copies its disk's backing file into the overlay.

    (default)  the move completes, and the job is gone without a word
    back       the destination refuses. The job skips what it met while QEMU had given up the disk, and then drops the
               backing file, so the disk has lost data

The job is so slow that it can't end too soon. libvirt's own migration refuses a domain that has a block job.
"""

import random

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    base, overlay, flat = (STORAGE / name for name in ("base", "overlay", "flat"))
    base.write_bytes(data := bytes(1 << 20) + random.randbytes(63 << 20))
    system.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, overlay)
    vm = bed.create_tiny(nic=True, devices=disk_xml(overlay, format="qcow2"))
    move = bed.prepare(vm, mode=MODE.upper())
    if "back" in sys.argv:
        with bed.b.on_its_network():
            system.batch("ip", ["link set tenants down"])
    assert vm.virsh("blockpull", "vda", "--bandwidth", 1, "--bytes") == ""
    move.repeat_order()
    result, reason = result_of(move)
    until(lambda: vm.virsh("domstate") == "running", "the VM to run", 60)
    if refusal := vm.virsh("blockjob", "vda", "--bandwidth", 0):
        return f"the move is {result}, and the block job has gone: {refusal}"
    until(lambda: str(base) not in vm.virsh("dumpxml"), "the job to finish", 60)
    assert vm.virsh("suspend") == ""  # which flushes the disk
    system.run("qemu-img", "convert", "-U", "-O", "raw", overlay, flat)
    if flat.read_bytes() != data or move.lines("committed"):
        return f"the VM was stopped in a block job; its disk is right: {flat.read_bytes() == data}"
    assert "block job" in reason and vm.virsh("resume") == "", reason
    until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    assert result_of(bed.move(vm, to=bed.c, mode=MODE.upper())) == ("COMPLETED", "")


run(check)
