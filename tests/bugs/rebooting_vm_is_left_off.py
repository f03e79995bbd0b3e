"""A real VM moves between a `virsh reboot` and its own power-off. It stays off.

For a reboot libvirt presses the power button, and remembers to reset the VM once it has powered off. Only the
source's libvirtd knows that. Here the test powers the VM off in the guest's name.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(devices=disk_xml(disk := system_disk(stamper())))
    assert is_stamped(disk)
    assert vm.virsh("reboot", "--mode", "acpi") == ""
    result, reason = result_of(bed.move(vm, mode=MODE.upper()))
    vm.virsh("qemu-monitor-command", "--hmp", "o /h 0x604 0x2000")
    is_off = lambda: vm.condition().get("trouble") == "SHUT_DOWN"
    until(lambda: is_off() or vm.condition().get("reboots"), "the guest to power off", 60)
    if is_off():
        return f"the move is {result}, and a VM that was told to reboot has stayed off"
    assert "power button" in reason and is_stamped(disk), reason
    until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    assert result_of(bed.move(vm, to=bed.c, mode=MODE.upper())) == ("COMPLETED", "")


run(check)
