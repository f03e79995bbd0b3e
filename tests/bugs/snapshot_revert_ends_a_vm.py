"""`virsh snapshot-revert` of a running VM of Ferry's ends that VM, and then fails. Ferry says that nothing needs attention.

libvirt replaces QEMU for every revert, and ferry-emulator refuses the new one. A fix may let the revert work, or make it fail
before QEMU ends. With `enrolled` the VM was enrolled as it ran: the revert works, and the running VM is reported as lost.
Breaks P10, or with `enrolled` P30. With `control` the snapshot is only taken.
"""

import sys
import time

from enrolled_rig import CONTROL, boot_plain, create_linux, enrol, new_disk, real_fleet
from libvirt_rig import run, until, within


def check():
    fleet = real_fleet()
    disk = new_disk("data", "qcow2")
    if "enrolled" in sys.argv:
        vm = enrol(fleet, boot_plain(fleet, devices=disk))
    else:
        vm = create_linux(fleet, devices=disk)
    if vm.virsh("snapshot-create-as", "before"):
        return None if vm.virsh("domstate") == "running" else "a refused snapshot stopped the VM"
    said = "" if CONTROL else " ".join(vm.virsh("snapshot-revert", "before").split())
    time.sleep(8)
    shown, state = fleet.vm(vm.name), vm.virsh("domstate")
    if state != "running":
        return f"the revert left the VM {state} ({shown['reason']}), and virsh said: {said[:190]}"
    if shown["state"] == "lost":
        return f"the VM runs and answers ({vm.shell('echo alive')}), but is lost: {shown['reason']}"
    is_shown = lambda state: within(30, lambda: fleet.vm(vm.name)["state"] == state)
    if "enrolled" in sys.argv and not CONTROL:
        if not is_shown("shut_down"):
            return f"its old QEMU has ended, and Ferry shows {fleet.vm(vm.name)}"
        assert vm.virsh("snapshot-delete", "before") == ""
        until(lambda: fleet.host(vm.host.name).get("unknown_domains"), "its host to list it", 60)
        assert (done := fleet.ferry(f"enrol {vm.host.name}")).returncode == 0, done
    if not is_shown("running") or fleet.vm(vm.name)["uid"] != shown["uid"]:
        return f"the VM runs, and Ferry shows {fleet.vm(vm.name)}"


run(check)
