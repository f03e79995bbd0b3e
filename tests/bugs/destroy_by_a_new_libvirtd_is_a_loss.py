"""libvirtd restarts while a VM's QEMU is slow. It obeys a `virsh destroy`, and dies before that QEMU has accepted its connection.

The VM is called lost. With `stranger` the signal is not libvirt's, so it must be.
With `enrolled` the VM was enrolled as it ran, and libvirtd does not restart first.
Cause: QEMU's library knew only the libvirtd that QEMU had last greeted.
"""

import os
import re
import signal
import sys
from pathlib import Path

from enrolled_rig import qemu_of
from libvirt_rig import LinuxAgents, in_background, run, until

from tests.integration.test_running_domains import await_movable, boot_plain, enrol, freeze


def has_signal_waiting(pid):
    waiting = re.search(r"ShdPnd:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1]
    return int(waiting, 16) >> (signal.SIGTERM - 1) & 1


def has_caller(pid):
    """Whether a connection to its monitor has yet to be accepted."""
    sockets = [line.split() for line in Path(f"/proc/{pid}/net/unix").read_text().splitlines()]
    return any(each[-1].endswith("/monitor.sock") and each[6] == "0" for each in sockets)


def check():
    bed, is_libvirts = LinuxAgents(), "stranger" not in sys.argv
    if "enrolled" in sys.argv:
        vm = await_movable(enrol(bed, boot_plain(bed, ())))
        freeze(qemu := qemu_of(vm))
    else:
        bed.virsh_shows(vm := bed.create_tiny())
        freeze(qemu := vm.qemu())
        bed.a.libvirt.kill()
        bed.a.libvirt.start()
        until(lambda: has_caller(qemu), "libvirtd to connect", 60)
    if is_libvirts:
        in_background(lambda: vm.virsh("destroy"))
    else:
        os.kill(qemu, signal.SIGTERM)
    until(lambda: has_signal_waiting(qemu), "the signal", 60)
    bed.a.libvirt.kill()
    os.kill(qemu, signal.SIGCONT)
    ends = lambda: [each for each in bed.a.ask().get("outcomes", []) if each["vm"] == vm.name]
    [end] = until(ends, "its end", 60)
    if end.get("shut_down", False) != is_libvirts:
        return f"the VM is called {'lost' if is_libvirts else 'shut down'}: {end['reason']}"


run(check)
