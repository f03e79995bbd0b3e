"""A destination whose disk is full takes a VM, and can't write its TPM's state. The move completes, and the source erases the only copy.

swtpm ignores the failed write, and syncfs() does not tell of it. The destination keeps the blank TPM of the waiting copy.
The disk fills while that copy waits. With `nearly` it has 8 KiB free from the start.
Breaks Q59 and P175. With `control` it has room.
"""

import os
import sys

from libvirt_rig import LinuxAgents, run, system, until, within
from tests.integration.test_vm_devices import DEFINE_INDEX, SECRET, TPM, WRITE_INDEX, tpm, tpm_state


def has_secret(host):
    return bytes.fromhex(SECRET) in tpm_state(host)


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    (folder := bed.b.libvirt.folder / "var/lib/libvirt/swtpm").mkdir(exist_ok=True)
    system.mount("tmpfs", folder, "size=8k" if "nearly" in sys.argv else "size=256k")
    bed.b.libvirt.kill()
    bed.b.libvirt.start()  # which now sees that mount
    bed.await_libvirt(bed.b)
    vm = bed.boot_linux(vcpus=1, devices=TPM)
    for command in DEFINE_INDEX, WRITE_INDEX:
        tpm(vm, command)
    assert has_secret(bed.a)
    move = bed.prepare(vm)
    if not {"control", "nearly"} & {*sys.argv}:
        room = os.statvfs(folder)
        (folder / "filler").write_bytes(bytes(room.f_bavail * room.f_frsize))
    move.repeat_order()
    conditions = lambda: [guest.get("condition", {}) for guest in bed.b.ask()["guests"]]
    is_held_up = lambda: any("TPM" in each.get("unmovable", "") for each in conditions())
    within(20, lambda: not move.report(bed.a) or is_held_up())
    if within(5, lambda: not has_secret(bed.a)):
        vm.virsh("destroy", on=bed.b)
        until(lambda: vm.virsh("domstate", on=bed.b) == "shut off", "the VM to end", 30)
        if not has_secret(bed.b):
            return "the move completed, and neither host has the TPM's secret"


run(check)
