"""What a destination keeps of a copy that ends before libvirt has its definition."""

import os
import signal

from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import LinuxAgents, with_linux
from tests.integration.test_libvirt_handover import retitled
from tests.integration.test_vm_devices import TPM, tpm_state


@with_linux
def test_a_vm_that_arrives_and_dies_while_libvirtd_is_down_is_left_defined_with_its_tpm():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(devices=TPM))
    assert vm.virsh("autostart") == ""
    move = bed.prepare(vm)
    bed.b.libvirt.kill()
    move.repeat_order()
    move.completes()
    os.kill(vm.pid(bed.b), signal.SIGKILL)
    until(lambda: vm.state(bed.b) is None, "its end")
    bed.b.libvirt.start()
    until(lambda: vm.name in bed.b.libvirt.domains("--autostart"), "its autostart")
    bed.virsh_shows(vm, "shut off")
    assert tpm_state(bed.b)


@with_linux
def test_an_abort_leaves_only_a_file_with_a_late_definition_and_the_vm_can_come_again():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(devices=TPM))
    definition, move = retitled(vm), bed.prepare(vm)
    assert bed.b.libvirt.virsh("define", definition) == ""
    os.kill(vm.qemu(bed.b), signal.SIGKILL)
    move.repeat_order()
    move.aborts()
    bed.virsh_shows(vm)
    (saved,) = bed.b.data_dir.glob("definitions/*.late-*.xml")
    assert "<title>new" in saved.read_text() and tpm_state(bed.a)
    bed.move(vm).completes()
    bed.virsh_shows(vm)
    assert tpm_state(bed.b) and list(bed.b.libvirt.domains()) == [vm.name]
