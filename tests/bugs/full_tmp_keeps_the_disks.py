"""With /tmp full, a suspended VM whose move is aborted does not get its disks back, and can't be resumed.

With `leases` the VM runs, under a lock manager, and stays stopped. With `control` /tmp has room.
"""

import os
import sys
import time

from enrolled_rig import CONTROL, new_disk as data_disk
from fleet import MODE
from libvirt_rig import is_stamped, result_of, run, stamper, system_disk
from small_vms import one_line
from vm_scenes import say

from tests.integration.rigs.real_vms import LinuxAgents
from tests.lab import system
from tests.lab.linux import libvirt
from tests.lab.linux.domain import disk_xml


def check():
    # The sandbox gets a small /tmp of its own. The checkout may lie in the old one.
    if system.REPOSITORY.is_relative_to("/tmp"):
        checkout = os.open(system.REPOSITORY, os.O_PATH)
        system.mount("tmpfs", "/tmp", "size=4m")
        system.REPOSITORY.mkdir(parents=True)
        libvirt._bind(f"/proc/self/fd/{checkout}", system.REPOSITORY)
    else:
        system.mount("tmpfs", "/tmp", "size=4m")
    bed = LinuxAgents()
    for host in (bed.a, bed.b) if "leases" in sys.argv else ():
        host.libvirt.use_lock_manager()
        bed.await_libvirt(host)
    first = system_disk(stamper())
    vm = bed.create_tiny(nic=True, devices=disk_xml(first) + data_disk("data", "qcow2", "vdb"))
    assert is_stamped(first) and ("leases" in sys.argv or vm.virsh("suspend") == "")
    if not CONTROL:  # A full ext4 refuses a folder. So does a tmpfs that has no inode left.
        used = os.statvfs("/tmp").f_files - os.statvfs("/tmp").f_ffree
        system.syscall("mount", None, b"/tmp", None, 32, f"nr_inodes={used}".encode())
    move = bed.prepare(vm, mode=MODE.upper())
    with bed.b.on_its_network():
        system.batch("ip", ["link set tenants down"])
    move.repeat_order()
    say(result_of(move))
    time.sleep(10)
    say(vm.virsh("domstate"), vm.condition().get("reason"))
    if "leases" in sys.argv:
        return (
            not is_stamped(first, 20)
            and f"a VM that was running is still stopped 30 s after its move's abort: {vm.condition()['reason']}"
        )
    resumed = vm.virsh("resume", timeout_s=40)
    say(resumed, vm.virsh("domstate"), vm.condition().get("reason"))
    if not is_stamped(first, 10):
        state = vm.virsh("domstate")
        system.syscall("mount", None, b"/tmp", None, 32, b"nr_inodes=10000")
        time.sleep(15)
        say(vm.virsh("resume", timeout_s=35), vm.condition().get("reason"))
        heals = bool(is_stamped(first, 5))
        return f"after an aborted move the VM is {state}, and `virsh resume` says '{one_line(resumed)}' (it works once /tmp has room: {heals})"


run(check)
