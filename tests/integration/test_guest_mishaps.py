"""A guest's process hangs or dies, or its host loses files or an address, and no page is lost."""

import ctypes
import os
import shutil
import signal
from pathlib import Path

import pytest

from tests.integration.rigs.agents import Agents, Move, both_modes, midway, sandboxed, until
from tests.integration.rigs.disobedient_guest import Habit
from tests.integration.rigs.disobedient_hosts import disobedient
from tests.integration.rigs.real_vms import LinuxAgents, with_linux
from tests.lab import sandbox, system

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def kill(bed, pid):
    os.kill(pid, signal.SIGKILL)
    noticed = lambda: any(map(bed.feed.find, ("image_outlives_guest", "guest_died")))
    until(noticed, "the agent to notice")


@both_modes
@sandboxed
def test_the_sources_guest_is_killed_while_it_is_split(mode):
    bed, move = midway(mode, mib=64)
    cut = bed.fault("cut", move.path)
    kill(bed, move.vm.pid(bed.a))
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()


@with_linux
def test_the_sources_qemu_is_killed_while_its_vm_is_split():
    bed = LinuxAgents(hold=["postcopy"])
    vm = bed.boot_linux(disk=bed.make_disk(), loads=["disk"])
    move = bed.move(vm)
    bed.reach("postcopy")
    kill(bed, vm.qemu(bed.a))
    bed.release()
    move.completes()


@sandboxed
def test_a_refusal_gives_back_a_guest_that_has_been_killed():
    bed = disobedient(hold=["handover"])
    Habit(bed.b, "garbles_state")
    move = bed.move(bed.boot(8))
    bed.reach("handover")
    kill(bed, move.vm.pid(bed.a))
    bed.release()
    until(lambda: move.vm.state(bed.a) is None, "the source to let go")
    assert "DIED" in [outcome["result"] for outcome in bed.a.ask()["outcomes"]]


@sandboxed
def test_a_move_is_aborted_though_its_guest_hangs_and_its_agent_restarts():
    bed = Agents(link_mbit=0)
    move = Move(bed, bed.boot(8), bed.b).begin(wait=True)
    move.wait("prepared")
    system.freeze(pid := move.vm.pid(bed.a))
    bed.heal(bed.fault("crash", bed.a.name))
    move.tell(bed.b, "ABORT")
    assert move.outcome(bed.b)["result"] == "ABORTED"
    os.kill(pid, signal.SIGCONT)
    move.aborts()


@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("removed", ["run", "run/guests", "run/guests/*/socket", "run/host"])
@sandboxed
def test_files_are_removed_while_the_agent_is_down(side, removed):
    bed, move = midway(mib=32)
    host = getattr(move, side)
    incarnation = host.ask()["incarnation"]
    crash = bed.fault("crash", host.name)
    (path,) = host.run_dir.parent.glob(removed)
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    bed.heal(crash)
    bed.heal(bed.fault("crash", host.name))  # the next agent finds what this one has restored
    assert host.ask()["incarnation"] == incarnation
    bed.release()
    move.completes()
    bed.move(move.vm, to=bed.c).completes()


@sandboxed
def test_a_running_agent_restores_a_folder_and_the_next_reports_the_guests_death():
    bed = Agents(link_mbit=0)
    vm = bed.boot(8)
    pid, (folder,) = vm.pid(bed.a), bed.a.run_dir.glob("guests/*")
    folder.rename(bed.a.run_dir / "elsewhere")
    until((folder / "tombstone").exists, "the folder to be restored")
    bed.heal(bed.fault("crash", bed.a.name))
    vm.verify()
    crash = bed.fault("crash", bed.a.name)
    os.kill(pid, signal.SIGKILL)
    bed.heal(crash)
    assert until(lambda: bed.a.ask()["outcomes"], "the death")[0]["result"] == "DIED"


@sandboxed
def test_an_agent_starts_while_its_address_is_missing():
    bed, move = midway(mib=32)
    crash = bed.fault("crash", bed.b.name)
    bed.b.flags["fallback-listen"] = "192.0.2.1:7000"
    bed.release()
    move.resumes(bed.heal(crash))
    move.completes()


@sandboxed
def test_a_frozen_orphan_runs_again_for_the_next_agent_once_its_source_answers():
    bed, move = midway(mib=32)
    cut = bed.fault("cut", move.path)
    os.kill(move.vm.pid(bed.b), signal.SIGSTOP)
    move.tell(bed.b, "SOURCE_DEAD")
    move.wait("orphaned")
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: move.vm.state(bed.b) == "ORPHANED", "the next agent to take charge")
    bed.release()
    bed.heal(cut)
    until(lambda: move.vm.state(bed.b) == "RUNNING", "the move to finish")
    move.arrive()


@pytest.mark.parametrize("then", ["aborted", "answers"])
@sandboxed
def test_the_next_agent_takes_charge_of_a_guest_that_has_never_answered(then):
    bed = Agents(link_mbit=0, start=False)
    slow = sandbox.ROOT / "slow-guest"
    slow.write_text(f'#!/bin/bash\nkill -STOP $$\nexec {system.program("ferry-guest")} "$@"\n')
    slow.chmod(0o755)
    bed.b.flags["guest-program"] = slow
    bed.start_agents()
    move = bed.move(bed.boot(8))
    pid = move.vm.pid(bed.b)
    until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "the guest to hang")
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: move.report(bed.b), "the next agent to take charge")
    if then == "aborted":
        move.tell(bed.b, "ABORT")
        return move.aborts()
    os.kill(pid, signal.SIGCONT)
    until(lambda: move.vm.state(bed.b) == "RUNNING", "the move to finish")
    move.vm.runs_on(bed.b)


@with_linux
def test_a_split_vm_gets_its_pages_though_its_ferry_qemu_hangs_and_its_agent_restarts():
    bed = LinuxAgents(hold=["postcopy"])
    vm = bed.boot_linux(disk=bed.make_disk(), loads=["disk"])
    move = bed.move(vm)
    bed.reach("postcopy")
    move.wait("started")
    libc, pid = ctypes.CDLL(None), vm.pid(bed.b)
    assert libc.ptrace(PTRACE_SEIZE, pid, 0, 0) == libc.ptrace(PTRACE_INTERRUPT, pid, 0, 0) == 0
    healed = bed.heal(bed.fault("crash", bed.b.name))
    bed.release()
    move.resumes(healed)
    assert libc.ptrace(PTRACE_DETACH, pid, 0, 0) == 0
    move.completes()
