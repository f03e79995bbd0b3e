"""`virsh suspend` succeeds on the source while its VM is stopped for a handover, and the VM runs on its destination.

    (default)  the move completes
    restart    the source's libvirtd is down while the move is aborted. It must then learn that the VM runs, and obey a suspend

A refusal passes. Breaks P97. Cause: libvirt had the domain as paused, so it confirmed the command without a word to QEMU.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk := system_disk(stamper())))
    bed.virsh_shows(vm)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    until(lambda: vm.virsh("domstate") != "running", "libvirt to hear of the stop", 60)
    is_confirmed = vm.virsh("suspend") == ""
    if restarts := "restart" in sys.argv:
        bed.a.libvirt.kill()
        with bed.b.on_its_network():
            system.batch("ip", ["link set tenants down"])
    bed.release()
    result = result_of(move)[0]
    assert result == ("ABORTED" if restarts else "COMPLETED"), result
    if is_confirmed and is_stamped(disk, 20):
        return f"`virsh suspend` succeeded, the move is {result}, and the VM runs"
    if is_confirmed:
        return None
    assert is_stamped(disk)
    if restarts:
        bed.a.libvirt.start()
    if not within(90, lambda: vm.virsh("domstate") == "running"):
        return f"the VM runs, and libvirt has it as {vm.virsh('domstate')}"
    assert vm.virsh("suspend") == ""
    until(lambda: vm.condition().get("suspended"), "Ferry to notice", 60)


run(check)
