"""A VM that was enrolled as it ran powers itself off while libvirtd is down. It is reported as lost, though its ferry-qemu lives
throughout, and libvirt says "shut off (shutdown)".

Breaks P10 and P97. With `control` libvirtd restarts before the VM powers off.
With `listening` the new libvirtd waits for QEMU, so ferry-qemu is connected again in time to hear of the signal that ends it.
"""

import os
import signal
import sys
import time

from enrolled_rig import CONTROL, boot_plain, enrol, qemu_of, real_fleet
from fleet import until
from libvirt_rig import run

from tests.lab.linux import image


def check():
    fleet = real_fleet()
    vm = enrol(fleet, boot_plain(fleet))
    qemu = qemu_of(vm)
    fleet.a.libvirt.kill()
    if CONTROL:
        fleet.a.libvirt.start()
        time.sleep(4)
    vm.press(image.POWER_OFF_PORT)
    until(lambda: "Power down" in vm.console(), "the guest to power off", 60)
    time.sleep(1)
    if "listening" in sys.argv:
        os.kill(qemu, signal.SIGSTOP)
    fleet.a.libvirt.start()
    if "listening" in sys.argv:
        time.sleep(4)
        os.kill(qemu, signal.SIGCONT)
    until(lambda: fleet.vm(vm.name)["state"] in ("lost", "shut_down"), "its end", 60)
    if (shown := fleet.vm(vm.name))["state"] == "lost":
        return (
            f"libvirt says '{vm.virsh('domstate', '--reason')}', and Ferry lost: {shown['reason']}"
        )


run(check)
