"""`virsh snapshot-revert` of a VM whose QEMU hangs still ends it and then fails, and the VM is lost. The guide says that a revert works.

libvirt must kill that QEMU, so it has no last words, and find_successor() asks for none.
Breaks hypervisor.md's row on `snapshot-revert`. With `control` QEMU does not hang.
"""

import sys

from enrolled_rig import new_disk
from libvirt_rig import LinuxAgents, run, system, within


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(devices=new_disk("data", "qcow2")))
    assert vm.virsh("snapshot-create-as", "before") == ""
    if "control" not in sys.argv:
        system.freeze(vm.qemu())
    said = " ".join(vm.virsh("snapshot-revert", "before").split())
    if said or not within(10, lambda: vm.state(bed.a) == "RUNNING"):
        within(5, lambda: bed.a.ask()["outcomes"])
        ends = [(each["shut_down"], each["reason"]) for each in bed.a.ask()["outcomes"]]
        return f"the VM is {vm.virsh('domstate')} (shut down, reason: {ends}): {said[:170]}"


run(check)
