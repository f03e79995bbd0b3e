"""While the storage of a disk that the guest never touches hangs, a VM under Ferry makes no step. Under plain libvirt it runs on.

Ferry asks for `query-block` each second, and QEMU then waits for that storage with its global lock held.
The VM was enrolled as it ran, or with `created` Ferry has started it.
Breaks Q46, by which an enrolment stops no domain. With `control` it is not enrolled.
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
    if "created" in sys.argv:
        vm = bed.boot_linux(loads=["churn"], disk=disk)
    else:
        vm = boot_plain(bed, disk=disk)
        if "control" not in sys.argv:
            await_movable(enrol(bed, vm))
    os.kill(server, signal.SIGSTOP)
    time.sleep(3)  # for the file's attributes to expire, and for the next query
    steps = lambda: vm.console().count("ferry-lab: churn ")
    before = steps()
    runs = within(15, lambda: steps() > before + 2)
    os.kill(server, signal.SIGCONT)
    vm.runs_on()
    if not runs:
        return "the guest stood still for 15 s, until the storage of its idle disk was back"


run(check)
