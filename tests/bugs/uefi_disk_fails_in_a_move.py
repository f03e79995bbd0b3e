"""The disk that has a VM's UEFI variables hangs or fails in a move. QEMU flushes that file once it has stopped the VM, and writes it before it runs the VM again.

With `leaving` the source's flushes hang, and with `arriving` the destination's writes: the VM then runs on neither host.
With `pinned` the source's flush fails in one move. QEMU remembers that, so the VM can never leave.
Breaks Q3 and P17. With `control` as well, the disk is sound.
"""

import shutil
import sys

from faulty_storage import Storage
from fleet import MODE, until, within
from libvirt_rig import STORAGE, LinuxAgents, result_of, run
from small_vms import UEFI

from tests.integration.test_running_domains import await_movable


def check():
    storage = Storage(STORAGE / "variables")
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    shutil.copy("/usr/share/OVMF/OVMF_VARS.fd", storage.behind / "vars.fd")
    vm = bed.create_tiny(mib=128, boot=UEFI.format(storage.folder / "vars.fd"))
    until(lambda: "Shell>" in vm.console(), "its firmware to finish writing variables", 300)
    spoil = (lambda *_: None) if "control" in sys.argv else storage.spoil
    move = lambda: bed.move(await_movable(vm), mode=MODE.upper())

    def runs_on(host):
        said = vm.virsh("qemu-monitor-command", "--hmp", "info status", on=host, timeout_s=10)
        return "status: running" in (said or "")

    try:
        if "arriving" in sys.argv:
            move()
            bed.reach("handover")
            spoil("hang", [bed.b], "write fsync")
            bed.release()
            if not within(25, lambda: runs_on(bed.b) or runs_on(bed.a)):
                return "25 s after its handover the VM runs on neither host"
            return None
        bed.release()
        if "pinned" in sys.argv:
            spoil("fail", [bed.a], "fsync", "qemu-system")
        else:
            spoil("hang", [bed.a], "fsync")
        first = result_of(move())
        if not within(60, lambda: runs_on(vm.host)):
            return f"its move ended as {first}, and the VM runs on neither host"
    finally:
        storage.heal()
    if vm.host is bed.a:
        until(lambda: vm.state(bed.a) == "RUNNING" and not vm.state(bed.b), "the abort's end", 60)
        if (second := result_of(move()))[0] != "COMPLETED":
            return f"the disk is sound again, but the VM can't leave: {second}"


run(check)
