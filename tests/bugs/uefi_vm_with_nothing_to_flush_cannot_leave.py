"""A UEFI VM that was once suspended and resumed cannot leave a host whose flushes of its variables hang, though QEMU has nothing to flush.

With `arrived` it was moved once instead. With `control` the disk is sound.
"""

import shutil
import sys
import time

from faulty_storage import Storage
from fleet import MODE, until
from libvirt_rig import STORAGE, LinuxAgents, result_of, run
from small_vms import UEFI

from tests.integration.test_running_domains import await_movable


def check():
    storage = Storage(STORAGE / "variables")
    bed = LinuxAgents(hosts_per_rack=2)
    shutil.copy("/usr/share/OVMF/OVMF_VARS.fd", storage.behind / "vars.fd")
    vm = bed.create_tiny(mib=128, boot=UEFI.format(storage.folder / "vars.fd"))
    until(lambda: "Shell>" in vm.console(), "its firmware to finish writing variables", 300)
    other = lambda: bed.b if vm.host is bed.a else bed.a
    move = lambda: result_of(bed.move(await_movable(vm), to=other(), mode=MODE.upper()))
    if "arrived" not in sys.argv:
        assert vm.virsh("suspend") == vm.virsh("resume") == ""
    else:
        assert move()[0] == "COMPLETED"
        until(lambda: not vm.state(other()), "the move's end", 60)
    time.sleep(3)
    try:
        if "control" not in sys.argv:
            storage.spoil("hang", [vm.host], "fsync")
        began, result = time.time(), move()
        print(result, time.time() - began, file=sys.stderr)
        if result[0] != "COMPLETED":
            storage.heal()
            until(lambda: vm.state(vm.host) == "RUNNING" and not vm.state(other()), "the abort", 60)
            print("healed:", move(), file=sys.stderr)
            return f"the VM can't leave: {result}"
        said = vm.virsh("qemu-monitor-command", "--hmp", "info status", timeout_s=10)
        assert "running" in said, said
    finally:
        storage.heal()


run(check)
