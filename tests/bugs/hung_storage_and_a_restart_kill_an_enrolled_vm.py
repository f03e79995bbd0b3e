"""With no move at all: the storage of an enrolled VM hangs for some seconds, libvirtd restarts meanwhile, and the VM is killed.

Ferry asks QEMU for `query-block` each second, which waits for the storage. The late answer goes to the new libvirtd, which ends the VM.
Breaks P97, P10 and Q46. With `control` the domain is not enrolled, and it survives the same faults.
"""

import os
import signal
import sys
import time
from pathlib import Path

from libvirt_rig import STORAGE, LinuxAgents, run, within
from tests.integration.test_running_domains import await_movable, boot_plain, enrol
from tests.lab.linux import slow_storage


def check():
    disk = slow_storage.mount(STORAGE / "slow", mib=8)
    server = int(Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()[-1])
    bed = LinuxAgents(hosts_per_rack=2)
    vm = boot_plain(bed, (), disk=disk)
    if "control" not in sys.argv:
        await_movable(enrol(bed, vm))
    for _ in range(3):  # it does not strike each time
        os.kill(server, signal.SIGSTOP)
        within(4, lambda: vm.virsh("domcontrol").startswith("occupied (1"))
        bed.a.libvirt.kill()
        bed.a.libvirt.start()
        time.sleep(2)  # for libvirtd to reach QEMU
        os.kill(server, signal.SIGCONT)
        if within(3, lambda: vm.virsh("domstate") == "shut off"):
            told = within(10, lambda: bed.a.ask()["outcomes"]) or []
            return (
                f"the VM is dead, and its agent says: {[(o['result'], o['reason']) for o in told]}"
            )


run(check)
