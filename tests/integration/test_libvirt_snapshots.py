"""A snapshot reaches the VM's definition whenever it is taken, and the VM outlasts a revert."""

import os
import signal

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.libvirt_relay import relay
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, bootable, with_linux
from tests.lab import system
from tests.lab.linux.domain import disk_xml

DEFINE, FINISH_MIGRATION = 11, 306  # as libvirt's protocol numbers its calls


def qcow2_disk():
    system.run("qemu-img", "create", "-f", "qcow2", path := STORAGE / "data", "32M")
    return disk_xml(path, format="qcow2")


def disk_of(vm, *how, **where):
    return vm.virsh("domblklist", *how, **where).split()[-1]


def await_movable(vm):
    """An obstacle seen in a revert lasts until the next look. A leader waits kPatienceForRoom."""
    system.wait_until(lambda: not vm.condition().get("unmovable"), "the VM to be movable", 5)


@with_linux
def test_a_vm_is_defined_before_the_job_of_its_arrival_ends():
    bed = LinuxAgents()
    bed.virsh_shows(vm := bed.create_tiny())
    move, defined = bed.prepare(vm), []

    def on_call(_, call):
        if call == FINISH_MIGRATION:
            defined.append(vm.name in bed.b.libvirt.domains("--persistent"))

    relay(bed.b, on_call)
    move.repeat_order()
    move.completes()
    assert all(until(lambda: defined, "the job's end"))


@pytest.mark.parametrize("event", ["arrival", "creation"])
@with_linux
def test_a_snapshot_that_gets_in_just_before_the_definition_is_in_that(event):
    bed, said = LinuxAgents(), []

    def snapshot_on(host):
        def on_call(_, call):
            if call == DEFINE and not said:
                (name,) = host.libvirt.domains()
                how = "--disk-only", "--no-metadata"
                said.append(host.libvirt.virsh("snapshot-create-as", name, "late", *how))

        relay(host, on_call)

    snapshot_on(bed.a if event == "creation" else bed.b)
    bed.virsh_shows(vm := bed.create_tiny(disk=bootable(STORAGE / "disk")))
    if event == "arrival":
        assert vm.virsh("autostart") == ""  # so it is defined only after that job
        bed.move(vm).completes()
        until(lambda: vm.name in bed.b.libvirt.domains("--autostart"), "its autostart")
    assert disk_of(vm).endswith(".late"), said
    until(lambda: disk_of(vm, "--inactive") == disk_of(vm), "the definition to have the overlay")


@with_linux
def test_a_vm_that_is_reverted_has_its_old_memory_and_is_still_a_guest():
    bed = LinuxAgents()
    vm = bed.boot_linux(vcpus=1, devices=qcow2_disk())
    bed.move(vm).completes()
    bed.virsh_shows(vm)
    vm.shell("echo before >/mark")
    assert vm.virsh("snapshot-create-as", "before") == ""
    for _ in range(2):
        vm.shell("echo after >/mark")
        assert vm.virsh("snapshot-revert", "before") == ""
        assert vm.shell("cat /mark") == "before"
    bed.heal(bed.fault("crash", bed.b.name))
    bed.await_libvirt(bed.b)
    until(lambda: vm.state(bed.b) == "RUNNING", "the new agent to find it")
    assert vm.virsh("snapshot-delete", "before") == ""
    await_movable(vm)
    bed.move(vm, to=bed.a, mode="HYBRID").completes()
    assert vm.shell("cat /mark") == "before"


@with_linux
def test_a_move_that_has_begun_fails_after_a_revert():
    bed = LinuxAgents()
    bed.virsh_shows(vm := bed.create_tiny(devices=qcow2_disk()))
    move = bed.prepare(vm, mode="HYBRID")
    for command in "snapshot-create-as", "snapshot-revert", "snapshot-delete":
        assert vm.virsh(command, "before") == ""
    move.repeat_order()
    move.aborts()
    bed.virsh_shows(vm)
    await_movable(vm)
    bed.move(vm, to=bed.c, mode="HYBRID").completes()


@pytest.mark.parametrize("end", ["halt", "kill"])
@with_linux
def test_the_end_of_a_vm_that_was_reverted_is_told_as_it_was(end):
    bed = LinuxAgents()
    bed.virsh_shows(vm := bed.create_tiny(devices=qcow2_disk()))
    assert vm.virsh("snapshot-create-as", "before") == ""
    assert vm.virsh("snapshot-revert", "before", "--paused") == ""
    until(lambda: vm.condition().get("suspended"), "the agent to see it paused")
    if end == "halt":
        assert vm.virsh("snapshot-create-as", "last", "--halt") == ""
    else:
        os.kill(vm.qemu(), signal.SIGKILL)
    (outcome,) = until(lambda: bed.a.ask()["outcomes"], "its end")
    assert outcome["shut_down"] == (end == "halt"), outcome
    assert "is Ferry's domain" in vm.virsh("snapshot-revert", "before")
