"""A disk's backing file is named only in its overlay, as is usual, and the destination finds another file by that name.
The move completes, and the VM goes on with a disk whose contents have changed under it.

Here the other file takes the name after the offer, which a destination can't tell from a local copy of its own.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    base, middle, top = system_disk(stamper()), STORAGE / "middle", STORAGE / "top"
    system.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, middle)
    system.run("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", middle.name, top)
    vm = bed.create_tiny(devices=disk_xml(top, format="qcow2"))
    move = Move(bed, vm, bed.b, mode=MODE.upper())
    move.order(bed.a)
    assert vm.offered_domain()
    base.rename(original := STORAGE / "original")
    base.write_bytes(bytes(1 << 20))
    result, reason = result_of(move.begin())
    if result == "COMPLETED":
        return "the move is COMPLETED, and the VM runs on another backing file"
    assert f"{base} has been replaced" in reason and not move.lines("committed"), reason

    original.rename(base)
    for destination in (bed.c, bed.a):
        assert result_of(bed.move(vm, to=destination, mode=MODE.upper())) == ("COMPLETED", "")
        bed.virsh_shows(vm)
        assert str(base) not in vm.virsh("dumpxml", "--inactive")


run(check)
