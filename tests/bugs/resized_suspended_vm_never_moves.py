"""A suspended VM's move is aborted, and its disk is then grown. Every later move is refused, for a false reason.

No size has changed since those moves were offered, and the VM is not shown as unmovable. With `control` the disk is not grown.

Cause: Vm::hand_over() sends a suspended VM's first saved state again, whose trailer has the sizes of that time.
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
    time.sleep(2)
    if "control" not in sys.argv:
        assert vm.virsh("blockresize", "vda", "2M") == ""
    if within(15, lambda: "virsh resume" in vm.condition().get("unmovable", "")):
        assert vm.virsh("resume") == ""
        until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    result, reason = result_of(bed.move(vm, to=bed.c, mode=MODE.upper()))
    if result != "COMPLETED":
        return f"the VM is not shown as unmovable, and its move is {result}: {reason}"


run(check)
