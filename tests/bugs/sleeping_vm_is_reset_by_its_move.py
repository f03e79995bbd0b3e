"""A real VM that sleeps in ACPI's state S3 is moved. The move completes, and the VM is reset.

QEMU 7.2 saves such a VM as if it were awake, and wakes it only afterwards, on the source. Breaks promise 2.
"""

from libvirt_rig import *

# mov dx,0x604; mov ax,0x2400; out dx,ax; again: jmp again
SLEEPER = boot_sector("ba0406 b80024 ef ebfe")


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(devices=disk_xml(system_disk(SLEEPER)))
    until(lambda: vm.virsh("domstate") == "pmsuspended", "the guest to fall asleep", 90)
    result, reason = result_of(move := bed.move(vm, mode=MODE.upper()))
    if result == "COMPLETED":
        within(10, lambda: vm.condition().get("reboots"))
        return f"a sleeping VM was moved, and has been reset {vm.condition().get('reboots')} times"
    assert "asleep" in reason and not move.lines("committed"), reason
    bed.virsh_shows(vm, "pmsuspended")
    assert not vm.condition().get("reboots")


run(check)
