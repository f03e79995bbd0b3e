"""A VM that was enrolled as it ran loses its definition and its autostart, if its ferry-qemu dies in a handover while libvirtd is down.

The move is aborted, and the VM runs on as a transient domain, which libvirt forgets when it powers off.
Breaks P96, P97 and P177. With `control` only libvirtd dies.
"""

import os
import signal
import time

from enrolled_rig import CONTROL, boot_plain, enrol, give_back, reach_handover, real_fleet
from fleet import until, within
from libvirt_rig import run


def check():
    fleet = real_fleet(hold=["handover"])
    assert (vm := boot_plain(fleet)).virsh("autostart") == ""
    reach_handover(fleet, enrol(fleet, vm))
    fleet.a.libvirt.kill()
    if not CONTROL:
        os.kill(vm.pid(fleet.a), signal.SIGKILL)
    time.sleep(1)
    fleet.a.libvirt.start()
    give_back(fleet, vm)
    until(lambda: vm.virsh("domstate") == "running", "the VM to run again", 60)
    if not within(25, lambda: vm.name in fleet.a.libvirt.domains("--persistent", "--autostart")):
        files = [path.name for path in fleet.a.libvirt.definitions.glob(f"{vm.name}.*")]
        return f"the VM runs on, but has lost its definition or its autostart (its files: {files})"


run(check)
