"""A handover's guards meet a libvirtd that is short of workers or dies, and an agent without rights."""

import os
import signal
from pathlib import Path

import pytest

from tests.lab import sandbox, system
from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import LinuxAgents, with_linux
from tests.integration.test_libvirt_handover import leased_vm, lessee_of, restart_libvirtd, retitled


def set_workers(vm, count):
    path = vm.host.libvirt.folder / "etc/libvirt/libvirtd.conf"
    others = path.read_text().partition("min_workers")[0]
    path.write_text(f"{others}min_workers = {count}\nmax_workers = {count}\n")
    restart_libvirtd(vm)


def keepers_of(vm):
    lists = Path(f"/proc/{vm.pid(vm.host)}/task").glob("*/children")
    try:
        children = [int(pid) for each in lists for pid in each.read_text().split()]
        return {pid for pid in children if "keep-guard" in Path(f"/proc/{pid}/cmdline").read_text()}
    except OSError:  # a thread or a child has just ended
        return set()


@with_linux
def test_a_handover_does_not_keep_the_last_worker_of_libvirtd():
    bed = LinuxAgents()
    bed.virsh_shows(vm := bed.create_tiny())
    set_workers(vm, 1)
    bed.move(vm).aborts("libvirt")
    assert vm.name in (vm.virsh("dumpxml") or "libvirtd hangs")
    bed.virsh_shows(vm)
    set_workers(vm, 2)
    bed.move(vm).completes()


@pytest.mark.parametrize("aborts", [False, True])
@with_linux
def test_an_agent_that_cannot_refuse_a_definition_hands_over_and_keeps_it(aborts):
    bed = LinuxAgents(hold=["handover"])
    bed.a.libvirt.definitions = sandbox.ROOT / "read-only"
    bed.a.libvirt.definitions.mkdir()
    system.mount("tmpfs", bed.a.libvirt.definitions, "ro")
    bed.heal(bed.fault("crash", bed.a.name))
    bed.await_libvirt(bed.a)
    bed.virsh_shows(vm := bed.create_tiny())
    assert not vm.condition().get("unmovable")
    assert "definitions_unguarded" in bed.a.log_path.read_text()
    definition, move = retitled(vm), bed.move(vm)
    bed.reach("handover")
    assert bed.a.libvirt.virsh("define", definition) == ""
    if aborts:
        os.kill(vm.qemu(bed.b), signal.SIGKILL)
    bed.release()
    if aborts:
        move.aborts()
        bed.virsh_shows(vm)
        move = bed.move(vm, to=bed.c)
    move.completes()
    kept = lambda: vm.virsh("dumpxml", "--inactive", on=bed.c if aborts else bed.a)
    until(lambda: "<title>new" in kept(), "the definition")


@with_linux
def test_a_keeper_that_is_killed_is_replaced_and_the_name_comes_free():
    bed = LinuxAgents(hold=["handover"])
    bed.virsh_shows(vm := bed.create_tiny())
    definition, move = retitled(vm), bed.move(vm)
    bed.reach("handover")
    (killed,) = until(lambda: keepers_of(vm), "the keeper")
    os.kill(killed, signal.SIGKILL)
    until(lambda: keepers_of(vm) - {killed}, "another keeper")
    assert "Is a directory" in bed.a.libvirt.virsh("define", definition)
    bed.release()
    move.completes()
    until(lambda: bed.a.libvirt.virsh("define", definition) == "", "the name to be free again")


@pytest.mark.parametrize("side", ["source", "destination"])
@with_linux
def test_a_vm_comes_back_with_its_lease_if_libvirtd_dies_as_that_changes_hosts(side):
    bed = LinuxAgents(hold=["handover"])
    vm, disk = leased_vm(bed)
    move = bed.move(vm)
    bed.reach("handover")
    until(lambda: lessee_of(disk, bed) is None, "the source to release the lease")
    dying = [bed.b, bed.a] if side == "source" else [bed.b]
    for host in dying:
        host.libvirt.kill()
    bed.release()
    assert move.outcome(bed.b)["result"] == "ABORTED"
    if side == "source":
        until(lambda: "leases" in vm.condition().get("reason", ""), "the source to try")
        assert all(run.stop for run in vm.record(bed.a).runs)
    for host in dying:
        host.libvirt.start()
    bed.virsh_shows(vm)
    move.aborts()
    until(lambda: vm.record(bed.a).runs[-1].stop is None, "the VM to run")
    assert lessee_of(disk, bed) is bed.a
    bed.await_libvirt(bed.b)
    bed.move(vm).completes()
    assert lessee_of(disk, bed) is bed.b


@with_linux
def test_a_domain_whose_keeper_dies_with_its_ferry_qemu_is_cleared_away():
    bed = LinuxAgents(hold=["handover"])
    bed.virsh_shows(vm := bed.create_tiny())
    move = bed.move(vm)
    bed.reach("handover")
    os.kill(ferry_qemu := vm.pid(bed.a), signal.SIGSTOP)
    (keeper,) = keepers_of(vm)
    for pid in (keeper, ferry_qemu):
        os.kill(pid, signal.SIGKILL)
    bed.release()
    move.completes()
    bed.virsh_shows(vm)
    until(lambda: not list(bed.a.libvirt.definitions.glob("*.xml*")), "its files to go")
