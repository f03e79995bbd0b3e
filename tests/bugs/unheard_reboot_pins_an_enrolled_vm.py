"""An enrolled VM obeys `virsh reboot` while libvirtd restarts. It has rebooted, and libvirt owes it nothing, but it can never move again.

Ferry heard the button, and missed the reset, which a new libvirtd gives as it starts. The wait has no limit now, and nothing reads libvirt's note again.
Breaks P13 and P17. With `control` libvirtd stays up. With `long` the script waits out the five minutes after which 0.4 let the VM move.
"""

import sys

from enrolled_rig import CONTROL, boot_plain, enrol, real_fleet
from libvirt_rig import run, until, within


def check():
    fleet = real_fleet()
    vm = enrol(fleet, boot_plain(fleet))
    obstacle = lambda: fleet.vm(vm.name).get("unmovable", "")
    vm.shell("killall acpid")
    assert vm.virsh("reboot", "--mode", "acpi") == ""
    until(lambda: "button" in obstacle(), "Ferry to hear of the button", 30)
    vm.shell("(sleep 2; poweroff -f) >/dev/null 2>&1 &")  # a guest that takes a while to obey
    if not CONTROL:
        fleet.a.libvirt.kill()
        until(lambda: "Power down" in vm.console(), "the guest to power off", 30)
        fleet.a.libvirt.start()
    vm.await_boot(2)
    assert "fakereboot" not in (fleet.a.run_dir / f"libvirt/qemu/{vm.name}.xml").read_text()
    until(lambda: "libvirt" not in obstacle(), "Ferry to find libvirt again", 30)
    if "long" in sys.argv:
        within(330, lambda: not obstacle())
    if not within(15, lambda: "virsh reset" not in obstacle()):
        return f"the VM has rebooted, and waits with no limit: {obstacle()}"


run(check)
