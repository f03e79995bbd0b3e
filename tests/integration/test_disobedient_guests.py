"""Guests that refuse, hang, hang up or die when their agent tells them what to do."""

import ctypes
import os
import signal
import socket
import time

import pytest

from tests.lab import system
from tests.integration.rigs.agents import Agents, Move, both_modes, midway, sandboxed
from tests.integration.rigs.disobedient_guest import Habit
from tests.integration.rigs.disobedient_hosts import disobedient, trouble
from tests.integration.rigs.cli_fleet import answer, create, on_fleet
from tests.integration.rigs.peers import Wiretap
from tests.integration.rigs.programs import ferry

PIDFD_GETFD = 438
LIMIT_S = 30  # a guest is given 5 s to answer


def soon(condition, what):
    return system.wait_until(condition, what, LIMIT_S)


def aborts(move, reason):
    soon(lambda: move.lines("ended", role="source"), "the source to give the move up")
    move.aborts(reason)


def runs_soon(vm, host):
    before = vm.record(host).last_steps
    soon(lambda: vm.record(host).last_steps != before, f"{vm.name} to run")


def break_sockets(pid):
    """Shuts down every connection that a guest has accepted."""
    pidfd = os.pidfd_open(pid)
    links = system.descriptors(pid)
    accepted = [fd for fd, link in links.items() if fd > 3 and link.startswith("socket:")]
    assert accepted
    for fd in accepted:
        with socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, pidfd, fd, 0)) as theirs:
            theirs.shutdown(socket.SHUT_RDWR)


@both_modes
@pytest.mark.parametrize("habit", ["refuses_stop", "ignores_stop", "hangs_up_at_stop"])
@sandboxed
def test_a_guest_that_does_not_stop_is_not_handed_over(mode, habit):
    bed = disobedient()
    vm = bed.boot(8)
    stubborn = Habit(bed.a, habit)
    move = bed.move(vm, mode=mode)
    soon(lambda: move.lines("ended", role="source"), "the source to give the move up")
    assert not move.lines("committed")
    stubborn.end()
    move.aborts("did not stop")
    bed.move(vm, mode=mode).completes()


@both_modes
@pytest.mark.parametrize("habit", ["garbles_state", "dies_at_load", "ignores_load"])
@sandboxed
def test_a_state_that_does_not_load_gives_the_guest_back(mode, habit):
    bed = disobedient()
    vm = bed.boot(8)
    Habit(bed.b, habit)
    move = bed.move(vm, mode=mode)
    aborts(move, "the destination refused")
    assert move.lines("committed")
    bed.move(vm, to=bed.c, mode=mode).completes()


@sandboxed
def test_hybrid_mode_is_refused_by_a_guest_that_cannot_track_its_writes():
    bed = disobedient()
    vm = bed.boot(8)
    Habit(bed.a, "refuses_track")
    aborts(bed.move(vm, mode="HYBRID"), "can't track its writes: it would rather not")
    bed.move(vm).completes()


@sandboxed
def test_a_guest_that_says_it_cannot_be_moved_is_never_stopped():
    bed = disobedient()
    Habit(bed.a, "has_a_blocker")
    move = Move(bed, bed.boot(8), bed.b)
    move.order(bed.a)
    assert "sound card" in move.outcome(bed.a)["reason"]
    assert len(move.vm.record(bed.a).runs) == 1


@sandboxed
def test_a_guest_that_will_not_run_again_is_reported_and_tried_until_it_does():
    bed = disobedient()
    vm = bed.boot(8)
    Habit(bed.b, "garbles_state")
    locked = Habit(bed.a, "refuses_run")
    move = bed.move(vm)
    soon(lambda: trouble(vm, bed.a) == "STOPPED", "the truth")
    bed.heal(bed.fault("crash", bed.a.name))
    soon(lambda: trouble(vm, bed.a) == "STOPPED", "the truth from a new agent")
    locked.end()
    aborts(move, "did not load")
    assert trouble(vm, bed.a) == "NONE"


@sandboxed
def test_a_stop_that_lands_after_an_abort_and_a_restart_is_undone():
    bed = Agents(hold=["half"], link_mbit=0)
    vm = bed.boot(32)
    move = bed.move(vm, mode="HYBRID", bandwidth_mbit=200)
    move.wait("precopy_started")
    system.freeze(pid := vm.pid(bed.a))
    bed.release()
    time.sleep(4)
    move.tell(bed.a, "ABORT")
    move.outcome(bed.a)
    bed.heal(bed.fault("crash", bed.a.name))
    os.kill(pid, signal.SIGCONT)
    time.sleep(1)
    runs_soon(vm, bed.a)
    move.aborts()


@sandboxed
def test_a_hung_guest_is_reported_as_such():
    bed = Agents(link_mbit=0)
    vm = bed.boot(8)
    system.freeze(pid := vm.pid(bed.a))
    soon(lambda: trouble(vm, bed.a) == "UNRESPONSIVE", "the truth")
    bed.heal(bed.fault("crash", bed.a.name))
    soon(lambda: trouble(vm, bed.a) == "UNRESPONSIVE", "the truth from a new agent")
    os.kill(pid, signal.SIGCONT)
    soon(lambda: trouble(vm, bed.a) == "NONE", "its recovery")


@pytest.mark.parallel
@on_fleet()
def test_an_operator_is_told_of_a_hung_guest_and_its_job_carries_on_when_it_recovers(fleet):
    create("web", "r0h0", "8M")
    ((_, _, pid),) = fleet.hosts["r0h0"].guests()
    system.freeze(pid)
    soon(lambda: answer("vm", "show", "web")["state"] == "unresponsive", "the truth")
    assert "stopped or unresponsive" in ferry("status", code=None).stdout
    job = fleet.api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h0"]})
    path = f"/v1/jobs/{job['id']}"
    soon(lambda: "did not stop" in str(answer("migrations", "--state", "aborted")), "the reason")
    os.kill(pid, signal.SIGCONT)
    soon(lambda: fleet.api.get(path)["state"] == "completed", "the job to end")
    ferry("vm", "verify", "web")


@sandboxed
def test_the_destinations_socket_breaks_at_the_handover():
    bed = Agents(hold=["handover"], link_mbit=0)
    move = bed.move(bed.boot(8))
    bed.reach("handover")
    break_sockets(move.vm.pid(bed.b))
    bed.release()
    soon(lambda: move.lines("finished"), "the move to finish")
    move.completes()


@sandboxed
def test_the_sources_socket_breaks_during_the_pre_copy():
    bed = Agents(hold=["half"], link_mbit=0)
    move = bed.move(bed.boot(16, accesses_per_s=200), mode="HYBRID", bandwidth_mbit=100)
    move.wait("precopy_started")
    break_sockets(move.vm.pid(bed.a))
    bed.release()
    soon(lambda: move.lines("finished"), "the move to finish")
    move.completes()


@sandboxed
def test_a_guest_whose_socket_broke_in_post_copy_can_move_on():
    bed, move = midway(mib=32)
    break_sockets(move.vm.pid(bed.b))
    time.sleep(1.5)
    bed.release()
    soon(lambda: move.vm.state(bed.b) == "RUNNING", "the guest to be at rest")
    move.completes()
    bed.move(move.vm, to=bed.c).completes()


@pytest.mark.parametrize("victim", ["nobody", "source", "destination", "channel"])
@sandboxed
def test_a_state_of_megabytes_survives_a_fault_on_its_way(victim):
    bed = disobedient()
    vm = bed.boot(8)
    Habit(bed.a, "has_a_large_state")
    tap = Wiretap(bed.a, bed.b)
    if victim != "nobody":
        caught = tap.intercept(lambda _, frame: frame.message.start.offset == 4 << 20)
    move = bed.move(vm, source_address=tap.address)
    if victim != "nobody":
        soon(lambda: caught, "half of the state")
    if victim in ("source", "destination"):
        bed.heal(bed.fault("crash", getattr(move, victim).name))
    move.completes()


@pytest.mark.parametrize("step", ["load", "run"])
@sandboxed
def test_the_destinations_agent_crashes_while_its_guest_is_slow(step):
    bed = disobedient()
    slow = Habit(bed.b, f"ignores_{step}")
    move = bed.move(bed.boot(8))
    soon(slow.was_shown, f"the command to {step}")
    bed.heal(bed.fault("crash", bed.b.name))
    slow.end()
    move.completes()
