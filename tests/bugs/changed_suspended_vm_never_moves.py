"""A suspended VM's move is aborted, and its domain is then changed in any way. Every later move is refused, for a false reason.

Nothing has changed since those moves were offered, and the VM is not shown as unmovable. With `control` the domain is not changed.

Cause: Vm::hand_over() sends a suspended VM's first saved state again, whose trailer has the domain's digest of that time.
Vm::find_blocker() looks only for a change in the sizes of its disks.
"""

from libvirt_rig import *


def check():
    bed, disk = LinuxAgents(), system_disk(stamper())
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk))
    assert is_stamped(disk)
    assert vm.virsh("suspend") == ""
    move = bed.prepare(vm, mode=MODE.upper())
    with bed.b.on_its_network():
        system.batch("ip", ["link set tenants down"])
    move.repeat_order()
    assert result_of(move)[0] == "ABORTED"
    is_changed = "control" not in sys.argv
    if is_changed:
        change = lambda: vm.virsh("desc", "--config", "its move failed once") == ""
        until(change, "the VM to have its definition again", 60)
    if is_changed and within(60, lambda: "virsh resume" in vm.condition().get("unmovable", "")):
        assert vm.virsh("resume") == ""
        until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    result, reason = result_of(bed.move(vm, to=bed.c, mode=MODE.upper()))
    if result != "COMPLETED":
        return f"the VM is not shown as unmovable, and its move is {result}: {reason}"


run(check)
