"""A suspended VM is stopped for a move, and its destination refuses it. The move is aborted, but the source's QEMU
does not take its disks back: only `cont` does that, and a suspended VM gets none. It stays so until it is resumed.

    (default)  `virsh blockresize` then crashes QEMU, and the VM is lost
    replaced   another file then takes its disk's name, and `virsh resume` has the VM overwrite that file
    control    (with either) no move is tried

Cause: Vm::run() skips resume() for a suspended VM, and checks the disks' paths only at that moment.
"""

from libvirt_rig import *

LEDGER = b"ledger: must not be overwritten ".ljust(512, b".") * 2048


def check():
    bed = LinuxAgents()
    first, second = system_disk(stamper()), STORAGE / "data"
    second.write_bytes(LEDGER)
    data_disk = os.open(second, os.O_RDONLY)
    system.run("qemu-img", "create", "-f", "qcow2", third := STORAGE / "third", "16M")
    disks = disk_xml(first) + disk_xml(third, "vdb", "qcow2")
    vm = bed.create_tiny(nic=True, devices=disks)
    assert is_stamped(first) and vm.virsh("suspend") == ""
    if "control" not in sys.argv:
        move = bed.prepare(vm, mode=MODE.upper())
        with bed.b.on_its_network():
            system.batch("ip", ["link set tenants down"])
        move.repeat_order()
        assert result_of(move)[0] == "ABORTED"
        time.sleep(3)
    assert vm.virsh("domstate") == "paused"

    if "replaced" in sys.argv:
        first.rename(STORAGE / "aside")
        second.rename(first)
        vm.virsh("resume")
        if within(10, lambda: os.pread(data_disk, len(LEDGER), 0) != LEDGER):
            return "after an aborted move, the guest's writes to its system disk overwrite another file"
        return None
    vm.virsh("blockresize", "vdb", "64M")
    if within(3, lambda: vm.virsh("domstate") != "paused"):
        return f"after an aborted move, `virsh blockresize` left the VM {vm.virsh('domstate')}"
    assert vm.virsh("resume") == "" and is_stamped(first)


run(check)
