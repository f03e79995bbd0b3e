"""`virsh destroy` on a source that has stopped its VM. The commit decides what it ends."""

import os
import signal

import pytest

from tests.lab import system
from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import LinuxAgents, with_linux


def stop_at(point):
    bed = LinuxAgents(hold=[point], hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny())
    assert vm.virsh("autostart") == ""
    move = bed.move(vm, mode="HYBRID", whole_handover_ms=5000)
    bed.reach(point)
    return bed, vm, move


def is_left_defined(bed, vm):
    """In libvirt's folder too, which is what counts after a power cut."""
    libvirt = bed.a.libvirt
    files = lambda: [path.name for path in libvirt.definitions.glob(f"{vm.name}.xml*")]
    until(lambda: files() == [f"{vm.name}.xml"], "the definition to be put back")
    assert libvirt.domains("--persistent", "--autostart") == {vm.name: "shut off"}


def ends_everywhere(bed, vm, move):
    for host in (bed.a, bed.b):
        assert (outcome := move.outcome(host))["result"] == "ABORTED", outcome
    bed.a.ask({"acknowledged_outcomes": [move.id]})
    [end] = until(lambda: [e for e in bed.a.ask()["outcomes"] if e["id"] != move.id], "its end")
    assert end.get("shut_down") and "virsh destroy" in end["reason"], end
    assert not move.lines("started")
    bed.virsh_shows(vm, "shut off")
    is_left_defined(bed, vm)


@pytest.mark.parametrize("is_down", [False, True])
@with_linux
def test_before_the_commit_it_needs_no_agent(is_down):
    bed, vm, move = stop_at("residue")
    system.freeze(agent := bed.a.process.pid)
    crash = bed.fault("crash", bed.a.name) if is_down else None
    assert vm.virsh("destroy") == ""
    is_left_defined(bed, vm)
    if is_down:
        bed.heal(crash)
    else:
        bed.release()
        os.kill(agent, signal.SIGCONT)
    assert move.outcome(bed.a)["cause"] == "GUEST_SHUT_DOWN" and not move.lines("committed")
    ends_everywhere(bed, vm, move)


@with_linux
def test_before_the_commit_it_needs_no_ferry_qemu():
    bed, vm, move = stop_at("residue")
    system.freeze(ferry_qemu := vm.pid(bed.a))
    assert vm.virsh("destroy") == ""
    bed.release()
    until(lambda: move.lines("committed") or move.lines("ended"), "the agent to decide")
    os.kill(ferry_qemu, signal.SIGCONT)
    assert not move.lines("committed")
    ends_everywhere(bed, vm, move)


@with_linux
def test_after_the_commit_it_ends_only_the_sources_copy():
    bed, vm, move = stop_at("handover")
    assert vm.virsh("destroy") == ""
    assert not (bed.a.libvirt.definitions / f"{vm.name}.xml").exists()
    bed.release()
    move.completes()
    bed.virsh_shows(vm)
    until(lambda: vm.name in bed.b.libvirt.domains("--autostart"), "its autostart")


@pytest.mark.parametrize("is_noticed_late", [False, True])
@with_linux
def test_a_vm_that_is_given_back_after_that_has_shut_down(is_noticed_late):
    bed, vm, move = stop_at("handover")
    ferry_qemu = vm.pid(bed.a)
    if is_noticed_late:
        system.freeze(ferry_qemu)
    assert vm.virsh("destroy") == vm.virsh("destroy", on=bed.b) == ""
    move.outcome(bed.a)
    os.kill(ferry_qemu, signal.SIGCONT)
    ends_everywhere(bed, vm, move)


@previous_release.needed
@with_linux
def test_under_an_agent_of_the_previous_release_the_commit_decides_too():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny())
    assert vm.virsh("autostart") == ""
    move, qemu = bed.prepare(vm), vm.qemu()
    os.environ["FERRY_BIN"] = str(previous_release.PROGRAMS)
    bed.heal(bed.fault("crash", bed.a.name))
    until(lambda: vm.state(bed.a) == "RUNNING", "the older agent to adopt it")
    # A Stop reads this file, so the agent is frozen after its Stop, and before its commit.
    gate = bed.a.data_dir / f"definitions/{vm.name}.{vm.virsh('domuuid')}.xml"
    gate.parent.mkdir(exist_ok=True)
    os.mkfifo(gate)
    move.repeat_order()
    with open(gate, "w"):
        gate.unlink()
        system.freeze(agent := bed.a.process.pid)
    until(lambda: "State:\tT" in open(f"/proc/{qemu}/status").read(), "QEMU to be frozen")
    assert vm.virsh("destroy") == ""
    is_left_defined(bed, vm)
    os.kill(agent, signal.SIGCONT)
    assert move.outcome(bed.a)["cause"] == "GUEST_SHUT_DOWN" and not move.lines("committed")
    ends_everywhere(bed, vm, move)
