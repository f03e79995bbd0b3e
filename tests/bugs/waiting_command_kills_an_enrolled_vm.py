"""A `virsh blockresize` that waits in the handover of a VM that was enrolled as it ran kills that VM, if libvirtd has restarted and the move is aborted.

QEMU is thawed while it still lacks its disks, and the command makes it fail an assertion.
Breaks P10, P35 and P97. With `control` libvirtd does not restart. With `created` Ferry has started the VM, which survives.
"""

import sys
import time

from enrolled_rig import (
    CONTROL,
    boot_plain,
    create_linux,
    enrol,
    give_back,
    new_disk,
    reach_handover,
    real_fleet,
)
from fleet import in_background, until, within
from libvirt_rig import run


def check():
    fleet = real_fleet(hold=["handover"])
    disk = new_disk("data", "qcow2")
    if "created" in sys.argv:
        vm = create_linux(fleet, devices=disk)
    else:
        vm = enrol(fleet, boot_plain(fleet, devices=disk))
    reach_handover(fleet, vm)
    if not CONTROL:
        fleet.a.libvirt.kill()
        fleet.a.libvirt.start()
    said = []
    in_background(lambda: said.append(vm.virsh("blockresize", "vda", "64M")))
    time.sleep(2)
    give_back(fleet, vm)
    until(lambda: said, "the command to end", 60)
    time.sleep(3)
    if not within(20, lambda: vm.virsh("domstate") == fleet.vm(vm.name)["state"] == "running"):
        last_words = fleet.a.libvirt.log_of(vm.name).splitlines()[-2]
        return f"after an aborted move the VM is {fleet.vm(vm.name)['state']}: {last_words}"


run(check)
