"""A move is aborted after its Load, and the backup bitmaps of a qcow2 disk can no longer be used.

With `enrolled` the VM was enrolled as it ran, and its ferry-qemu is replaced in the handover. With `suspended` it is suspended.
Cause: the destination's QEMU marked the bitmaps as in use, and was killed. The source's then read that mark.
"""

import json
import sys

from libvirt_rig import STORAGE, LinuxAgents, disk_xml, run, system

from tests.integration import test_running_domains as plain

CLUSTER = 64 << 10


def bitmaps_of(vm):
    drive, _ = json.loads(vm.virsh("qemu-monitor-command", "query-block"))["return"]
    return {
        each["name"]: each.get("inconsistent")
        or (each["persistent"], each["recording"], each["count"] // CLUSTER)
        for each in drive["inserted"].get("dirty-bitmaps", [])
    }


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    system.run("qemu-img", "create", "-qf", "qcow2", disk := STORAGE / "disk", "32M")
    system.run("qemu-img", "bitmap", "--add", disk, "sunday")
    system.run("qemu-io", "-c", "write 0 192k", disk)
    system.run("qemu-img", "bitmap", "--disable", disk, "sunday")
    system.run("qemu-img", "bitmap", "--add", disk, "monday")
    drive = disk_xml(disk, format="qcow2").replace("/><source", " cache='none'/><source")
    drive += disk_xml(other := bed.make_disk("other"), "vdb", inside="<readonly/>")
    if "enrolled" in sys.argv:
        vm = plain.await_movable(plain.enrol(bed, plain.boot_plain(bed, (), devices=drive)))
    else:
        vm = bed.boot_linux(vcpus=1, devices=drive)
    write = lambda mib: vm.shell(f"echo x | dd of=/dev/vda bs=1M seek={mib} conv=fsync")
    write(1)
    if "suspended" in sys.argv:
        assert vm.virsh("suspend") == ""
    move = bed.move(vm)
    bed.reach("handover")
    if "enrolled" in sys.argv:
        plain.crash_process(bed, vm)
    other.rename(aside := STORAGE / "aside")  # The destination notices this only after its Load.
    bed.release()
    assert move.outcome(bed.b)["result"] == "ABORTED"
    aside.rename(other)
    if "suspended" in sys.argv:
        bed.virsh_shows(vm, "paused")
        assert vm.virsh("resume") == ""
    bed.virsh_shows(vm)
    write(2)
    right = {"sunday": (True, False, 3), "monday": (True, True, 2)}
    if (found := bitmaps_of(vm)) != right:
        return f"the disk's bitmaps are spoilt after the abort: {found}"
    bed.move(plain.await_movable(vm)).completes()
    assert (found := bitmaps_of(vm)) == right, found


run(check)
