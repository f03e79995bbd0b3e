"""`virsh suspend` is refused on a source that has stopped its VM, and is given again on the destination, as the guide says.

It succeeds there, and the VM runs all the same. With `control` it is given once the move has ended.
Cause: libvirt has the waiting copy as paused, so it confirms the command without a word to QEMU.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny(devices=disk_xml(disk := system_disk(stamper())))
    bed.virsh_shows(vm)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    until(lambda: vm.virsh("domstate") != "running", "libvirt to hear of the stop", 60)
    assert "pmsuspended" in vm.virsh("suspend")
    said = None if "control" in sys.argv else vm.virsh("suspend", on=bed.b)
    bed.release()
    assert result_of(move)[0] == "COMPLETED"
    if said is None:
        bed.virsh_shows(vm)
        said = vm.virsh("suspend")
    if said == "" and is_stamped(disk, 15):
        return "`virsh suspend` succeeded on the destination, and the VM runs there"


run(check)
