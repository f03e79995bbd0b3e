"""libvirt confirms no change to a destination's waiting copy, which an abort would lose."""

import fcntl
import os
import signal
import subprocess
from concurrent import futures

import pytest

from tests.lab import system
from tests.integration.rigs import late_cards, previous_release
from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, bootable, with_linux
from tests.integration.test_libvirt_handover import leased_vm, lessee_of, use_lock_managers


def waiting_change(vm, host):
    """Returns the future of its answer."""
    words = "desc", "--live", "--title", "waited"
    change = futures.ThreadPoolExecutor().submit(vm.virsh, *words, on=host)
    assert not futures.wait([change], timeout=1).done, change.result()
    return change


def restart_libvirtd(host, vm):
    host.libvirt.kill()
    host.libvirt.start()
    until(lambda: vm.name in host.libvirt.domains(), "libvirtd to find the domain")


@pytest.mark.parametrize("restarts", [False, True])
@with_linux
def test_a_change_is_confirmed_only_if_the_vm_arrives(restarts):
    bed = LinuxAgents()
    vm, _ = leased_vm(bed)  # whose copy starts paused, and needs libvirt at the Load

    def prepare_and_change():
        move = bed.prepare(vm)
        if restarts:
            restart_libvirtd(bed.b, vm)
        return move, waiting_change(vm, bed.b)

    move, too_late = prepare_and_change()
    os.kill(vm.qemu(bed.b), signal.SIGKILL)
    move.repeat_order()
    move.aborts()

    bed.virsh_shows(vm)
    bed.await_libvirt(bed.b)
    move, change = prepare_and_change()
    move.repeat_order()
    move.completes()
    assert "error" not in change.result()
    bed.virsh_shows(vm)
    assert "<title>waited" in vm.virsh("dumpxml")
    assert not too_late.done() or "error" in too_late.result()  # libvirt may take 30 s to give up


@with_linux
def test_more_copies_wait_than_libvirtd_has_workers():
    bed = LinuxAgents()
    with open(bed.b.libvirt.folder / "etc/libvirt/libvirtd.conf", "a") as settings:
        settings.write("min_workers = 2\nmax_workers = 2\n")
    bed.b.libvirt.kill()
    bed.b.libvirt.start()
    bed.await_libvirt(bed.b)
    vms = [bed.create_tiny() for _ in range(3)]
    moves = [bed.prepare(vm) for vm in vms]
    for vm in vms:
        assert "available only on the source" in vm.virsh("domjobinfo", on=bed.b)
    for move in moves:
        move.repeat_order()
    for move in moves:
        move.completes()


@with_linux
def test_no_change_gets_in_with_a_claim_that_fails():
    bed = LinuxAgents(hold=["handover"])
    vm, disk = leased_vm(bed)
    move = bed.move(vm)
    bed.reach("handover")
    until(lambda: lessee_of(disk, bed) is None, "the source to release the lease")
    change = waiting_change(vm, bed.b)
    with open(disk, "r+b") as thief:
        fcntl.lockf(thief, fcntl.LOCK_EX, 1)
        bed.release()
        assert move.outcome(bed.b)["result"] == "ABORTED"
    assert "error" in change.result()


@with_linux
def test_a_copy_whose_libvirtd_restarted_runs_only_once_it_has_its_lease():
    bed = LinuxAgents(hold=["handover"])
    vm, disk = leased_vm(bed)
    move = bed.move(vm)
    bed.reach("handover")
    restart_libvirtd(bed.b, vm)
    with open(disk, "r+b") as thief:
        fcntl.lockf(thief, fcntl.LOCK_EX, 1)
        bed.release()
        until(lambda: "leases" in vm.condition(bed.b).get("reason", ""), "the destination to try")
        restart_libvirtd(bed.b, vm)
        assert not vm.record(bed.b).runs
    until(lambda: vm.record(bed.b).runs, "the VM to run")
    assert lessee_of(disk, bed) is bed.b
    move.completes()
    bed.virsh_shows(vm)


@with_linux
def test_a_bridge_that_libvirt_manages_knows_a_vm_only_while_that_runs_there():
    bed = LinuxAgents(flags={f"r0h{n}": late_cards.FLAGS for n in range(2)})
    vm = bed.create_tiny(devices=late_cards.on_a_managed_network(bed))
    address = vm.virsh("domiflist").split()[-1]

    def knows(host):
        with host.on_its_network():
            return address in subprocess.check_output(["bridge", "fdb"], text=True)

    move = bed.prepare(vm)
    assert knows(bed.a) and not knows(bed.b)
    move.repeat_order()
    move.completes()
    bed.virsh_shows(vm)
    assert knows(bed.b) and vm.virsh("suspend") == ""

    bed.move(vm, to=bed.a).completes()
    until(lambda: not knows(bed.a), "the bridge to forget the suspended VM")
    bed.virsh_shows(vm, "paused")
    assert not vm.record(bed.a).runs
    assert vm.virsh("resume") == "" and knows(bed.a)


@previous_release.needed
@with_linux
def test_a_vm_of_the_previous_release_takes_its_lease_along():
    ours = os.path.dirname(system.program("ferry-agent"))
    os.environ["FERRY_BIN"] = str(previous_release.PROGRAMS)
    bed = LinuxAgents()
    use_lock_managers(bed)
    bed.virsh_shows(vm := bed.create_tiny(disk=(disk := bootable(STORAGE / "disk"))))
    assert lessee_of(disk, bed) is bed.a
    os.environ["FERRY_BIN"] = ours
    bed.heal(bed.fault("crash", bed.b.name))
    bed.await_libvirt(bed.b)
    move = bed.prepare(vm)
    change = waiting_change(vm, bed.b)
    move.repeat_order()
    move.completes()
    until(lambda: lessee_of(disk, bed) is bed.b, "the lease to follow")
    bed.virsh_shows(vm)
    assert "error" not in change.result() and "<title>waited" in vm.virsh("dumpxml")
