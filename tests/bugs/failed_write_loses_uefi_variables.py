"""A move completes although the destination's disk refused the write of the VM's UEFI variables. Its next start there has the template's.

QEMU only logs that failure, and syncfs() does not tell of it. A limit on the size of QEMU's files fails the write.
Breaks P96, and hypervisor.md: a move completes only once the variables are on that disk. With `control` the write works.
"""

import resource
import sys

from libvirt_rig import LinuxAgents, run, until, within
from tests.integration.test_libvirt import UEFI


def has_boot_order(host):
    files = host.libvirt.folder.glob("var/lib/libvirt/qemu/nvram/*")
    return any("BootOrder".encode("utf-16-le") in file.read_bytes() for file in files)


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(mib=128, boot=UEFI))
    until(lambda: has_boot_order(bed.a) and "Shell" in vm.console(), "its firmware", 120)
    move = bed.prepare(vm)
    if "control" not in sys.argv:
        resource.prlimit(vm.qemu(bed.b), resource.RLIMIT_FSIZE, (0, 0))
    move.repeat_order()
    within(15, lambda: not move.report(bed.a))
    results = [each["result"] for each in bed.a.ask()["outcomes"]]
    if move.lines("finished") or "COMPLETED" in results:
        vm.virsh("destroy", on=bed.b)
        if not has_boot_order(bed.b):
            return "the move completed, and the destination's file lacks the VM's variables"


run(check)
