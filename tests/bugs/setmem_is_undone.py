"""A suspended VM's move is aborted. A `virsh setmem` that is confirmed afterwards is undone by the next move.

With `control` no move is aborted first.
"""

import time

from enrolled_rig import CONTROL
from fleet import MODE, until, within
from libvirt_rig import result_of, run
from vm_scenes import abort_after_the_stop

from tests.integration.rigs.real_vms import LinuxAgents


def check():
    bed = LinuxAgents()
    vm = bed.boot_linux(mib=256, vcpus=1, devices="<memballoon model='virtio'/>")
    size = lambda: vm.virsh("qemu-monitor-command", "--hmp", "info balloon").split("=")[-1]
    assert vm.virsh("setmem", "192M", "--live") == ""
    until(lambda: size() == "192", "the guest to give memory up", 60)
    assert vm.virsh("suspend") == ""
    if not CONTROL:
        abort_after_the_stop(bed, vm)
        time.sleep(3)
    assert (said := vm.virsh("setmem", "256M", "--live")) == "", said
    if within(15, lambda: vm.condition().get("unmovable")):
        vm.virsh("resume")
        until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    result, _ = result_of(bed.move(vm, to=bed.c, mode=MODE.upper()))
    until(lambda: (vm.virsh("resume"), vm.virsh("domstate"))[1] == "running", "the VM to run", 30)
    if not within(20, lambda: size() == "256"):
        return f"`virsh setmem 256M` was confirmed, the move is {result}, and the guest has {size()} MiB"


run(check)
