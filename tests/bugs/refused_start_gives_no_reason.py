"""`virsh start` of a stale copy is refused, but sometimes says only "failed to connect to monitor
socket: Connection refused", so the operator is not told that the VM may run on another host.

libvirt quotes the emulator's log only if it loses the monitor, or finds the process already reaped.
An emulator that ends before libvirt has connected, and is reaped late, is neither. So here it is reaped
late, and libvirtd is stopped for most of the time.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from fleet import in_background, main
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents
from tests.lab import system
from tests.lab.linux import image

TRIES = 5
PR_SET_CHILD_SUBREAPER = 36


def hold_back(daemon):
    while True:
        system.freeze(daemon)
        time.sleep(0.03)
        os.kill(daemon, signal.SIGCONT)
        time.sleep(0.001)


def reap_late():
    while True:
        time.sleep(1)
        for children in Path("/proc/self/task").glob("*/children"):
            for pid in children.read_text().split():
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{pid}/comm").read_text() == "ferry-emulator\n":
                        os.waitpid(int(pid), os.WNOHANG)


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny()
    bed.virsh_shows(vm)
    (stale := STORAGE / "stale.xml").write_text(vm.virsh("dumpxml", "--inactive"))
    bed.await_libvirt(bed.c)
    system.syscall("prctl", PR_SET_CHILD_SUBREAPER, 1)
    in_background(reap_late)
    in_background(hold_back, bed.c.libvirt.process.pid)
    answers = [bed.c.libvirt.virsh("create", stale) for _ in range(TRIES)]
    if vague := [answer for answer in answers if "may be running on another host" not in answer]:
        return f"{len(vague)} of {TRIES} refusals gave no reason: {vague[0]!r}"


image.build()
main(check)
