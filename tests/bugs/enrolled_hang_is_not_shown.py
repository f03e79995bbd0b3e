"""The QEMU of a VM that was enrolled as it ran hangs. Ferry goes on showing the VM as running, and raises no concern.

With `control` Ferry has started the VM, and shows it as unresponsive.
"""

import os
import signal
from pathlib import Path

from enrolled_rig import CONTROL, boot_plain, create_linux, enrol, qemu_of, real_fleet
from fleet import within
from libvirt_rig import run
from vm_scenes import say


def check():
    fleet = real_fleet()
    vm = create_linux(fleet) if CONTROL else enrol(fleet, boot_plain(fleet))
    before = fleet.concerns()
    os.kill(qemu_of(vm), signal.SIGSTOP)
    if not within(60, lambda: fleet.vm("web")["state"] != "running"):
        say(fleet.must("vm show web"), fleet.ferry("status").stdout, vm.virsh("domcontrol"))
        assert "(stopped)" in Path(f"/proc/{qemu_of(vm)}/status").read_text()
        return f"its QEMU has hung for 60 s, and the VM is shown as running (new concerns: {sorted(fleet.concerns() - before)})"


run(check)
