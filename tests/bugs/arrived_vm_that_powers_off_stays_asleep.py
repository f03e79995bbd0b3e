"""A VM arrives while its destination's libvirtd is down, and powers itself off before libvirtd is back. Nothing ever ends it.

libvirt shows it as `pmsuspended` and Ferry as `stopped`, and it can't move. Breaks P97.
With `control` libvirtd is back before the VM powers off. With `slow`, QEMU is slow to answer the new libvirtd.
"""

import os
import signal
import sys
import time

from enrolled_rig import CONTROL, create_linux, qemu_of, reach_handover, real_fleet
from fleet import until, within
from libvirt_rig import run

from tests.lab.linux import image


def check():
    fleet = real_fleet(hold=["handover"])
    reach_handover(fleet, vm := create_linux(fleet))
    fleet.b.libvirt.kill()
    fleet.release()
    until(lambda: fleet.moves("&state=completed"), "the move", 60)
    if CONTROL:
        fleet.b.libvirt.start()
        until(lambda: vm.virsh("domstate", on=fleet.b) == "running", "libvirt to see it run", 60)
    vm.press(image.POWER_OFF_PORT)
    until(lambda: "Power down" in vm.console(), "the guest to power off", 60)
    time.sleep(1)
    if "slow" in sys.argv:
        os.kill(qemu := qemu_of(vm, fleet.b), signal.SIGSTOP)
    fleet.b.libvirt.start()
    if "slow" in sys.argv:
        time.sleep(3)  # Ferry looks once a second
        os.kill(qemu, signal.SIGCONT)
    if not within(25, lambda: fleet.vm(vm.name)["state"] == "shut_down"):
        shown, state = fleet.vm(vm.name)["state"], vm.virsh("domstate", on=fleet.b)
        return f"25 s after libvirtd's return, a VM that powered off is {shown}, and {state} to libvirt"


run(check)
