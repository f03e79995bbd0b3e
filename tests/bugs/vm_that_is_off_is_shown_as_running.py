"""A guest powers itself off while its host's libvirtd is down. Only libvirt ends a QEMU, and Ferry shows the VM as running.

    (default)  once libvirtd is back, the VM must be shown as shut down
    restart    the domain says `<on_poweroff>restart`, so it must then run again, and be shown so

Breaks P29. Cause: ferry-qemu noted QEMU's SHUTDOWN event, and said nothing of it until QEMU had ended.
"""

from libvirt_rig import *

RESTARTS = "restart" in sys.argv
# Reads the disk's second sector until that begins with 1, and then powers off through ACPI's port.
OBEDIENT = boot_sector(
    "31c0 8ed8 8ec0 b80102 bb007e b90200 ba8000 cd13 803e007e01 75eb ba0406 b80020 ef ebfe"
)


def check():
    bed, disk = LinuxAgents(), system_disk(OBEDIENT)

    def set_switch(value):
        with open(disk, "r+b") as file:
            os.pwrite(file.fileno(), bytes([value]), 512)

    vm = bed.create_tiny(
        devices=disk_xml(disk), more="<on_poweroff>restart</on_poweroff>" * RESTARTS
    )
    trouble = lambda: vm.condition().get("trouble", "NONE")
    bed.virsh_shows(vm)
    bed.a.libvirt.kill()
    set_switch(1)
    until(lambda: any(run.stop for run in vm.record(bed.a).runs), "the guest to power off", 120)
    if not within(30, lambda: trouble() != "NONE"):
        return f"the guest has been off for 30 s, and its agent says {vm.state(bed.a)}, with no trouble"
    shown = vm.condition()
    assert shown["trouble"] == "STOPPED" and "powered off" in shown["reason"], shown
    set_switch(0)
    bed.a.libvirt.start()
    if not RESTARTS:
        bed.feed.wait("guest_shut_down", 120, vm=vm.name)
        return None
    until(lambda: trouble() == "NONE", "the guest to be shown as well", 120)
    bed.virsh_shows(vm)
    assert vm.condition()["reboots"] == 1


run(check)
