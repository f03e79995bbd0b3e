"""A VM that was enrolled as it ran powers itself off while libvirtd is down. It is reported as lost, though its ferry-qemu lives
throughout, and libvirt says "shut off (shutdown)".

Breaks P10 and P97. With `control` libvirtd restarts before the VM powers off.
"""

import time

from enrolled_rig import CONTROL, boot_plain, enrol, real_fleet
from fleet import until
from libvirt_rig import run

from tests.lab.linux import image


def check():
    fleet = real_fleet()
    vm = enrol(fleet, boot_plain(fleet))
    fleet.a.libvirt.kill()
    if CONTROL:
        fleet.a.libvirt.start()
        time.sleep(4)
    vm.press(image.POWER_OFF_PORT)
    until(lambda: "Power down" in vm.console(), "the guest to power off", 60)
    time.sleep(1)
    fleet.a.libvirt.start()
    until(lambda: fleet.vm(vm.name)["state"] in ("lost", "shut_down"), "its end", 60)
    if (shown := fleet.vm(vm.name))["state"] == "lost":
        return (
            f"libvirt says '{vm.virsh('domstate', '--reason')}', and Ferry lost: {shown['reason']}"
        )


run(check)
