"""Migrations that end without the guest having moved, or without the source having heard."""

import ctypes
import errno
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.lab import sandbox, system
from tests.integration.rigs.agents import Agents, Move, both_modes, midway, sandboxed, until


def assert_lost(bed, move, blocked_pages):
    outcome = move.outcome(bed.b)
    assert outcome["result"] == "LOST", outcome
    numbers = list(map(int, outcome["missing_ranges"]))
    ranges = [range(first, first + count) for first, count in zip(numbers[::2], numbers[1::2])]
    listed, missing = sum(map(len, ranges)), int(outcome["pages_missing"])
    assert 0 < listed <= missing and (listed == missing or len(ranges) == 1024)
    for page in blocked_pages:
        assert page >= ranges[-1].stop or any(page in pages for pages in ranges)
    assert [page for _, page in move.vm.record(bed.b).blocked] == blocked_pages


@both_modes
@pytest.mark.parametrize("disk", ["kept", "empty"])
@sandboxed
def test_the_source_host_dies_with_unsent_pages(mode, disk):
    bed, move = midway(mode)
    fault = bed.fault("power_off", bed.a.name, disk=disk)
    bed.release()
    move.wait("paused", role="destination")
    blocked = move.vm.blocks_on(bed.b)
    steps = move.vm.record(bed.b).last_steps
    time.sleep(3)
    assert move.report(bed.b)["state"] == "PAUSED"  # silence alone destroys nothing
    bed.heal(fault)
    assert_lost(bed, move, blocked)
    move.leaves_nothing_on(bed.b)
    assert move.vm.record(bed.b).last_steps == steps


@sandboxed
def test_the_source_host_stays_dead_and_a_verdict_says_so():
    bed, move = midway(mib=64, pattern="sequential", accesses_per_s=500)
    bed.fault("power_off", bed.a.name)
    move.wait("paused", role="destination")
    blocked = move.vm.blocks_on(bed.b)
    move.tell(bed.b, "SOURCE_DEAD")
    assert_lost(bed, move, blocked)
    assert move.vm.state(bed.b) == "ORPHANED" and move.report(bed.b) is None
    bed.b.ask({"remove": [{"vm": move.vm.name, "generation": 2}]})
    move.leaves_nothing_on(bed.b)


@both_modes
@pytest.mark.parametrize("restart", [False, True])
@sandboxed
def test_a_source_that_was_called_dead_by_mistake_finishes_the_move(mode, restart):
    bed = Agents(hold=["postcopy"])
    move = bed.move(bed.boot(64), mode=mode)
    bed.reach("postcopy")
    cut = bed.fault("cut", bed.a.name)
    move.tell(bed.b, "SOURCE_DEAD")
    assert move.outcome(bed.b)["result"] == "LOST"
    bed.release()
    if restart:
        bed.heal(bed.fault("crash", bed.b.name, disk="empty"))
    until(lambda: move.vm.state(bed.b) == "ORPHANED", "the orphan")
    bed.b.ask({"acknowledged_outcomes": [move.id]})
    move.resumes(bed.heal(cut))
    move.completes()


@sandboxed
def test_an_orphan_is_stopped_though_it_needs_no_missing_page():
    bed, move = midway(mib=64, pattern="idle")
    bed.fault("cut", bed.a.name)
    move.tell(bed.b, "SOURCE_DEAD")
    until(lambda: move.vm.record(bed.b).runs[-1].stop, "the orphan to stop")


@sandboxed
def test_a_refusal_reaches_a_source_that_was_called_dead_by_mistake():
    bed = Agents(hold=["handover"])
    move = bed.move(bed.boot(64))
    bed.reach("handover")
    cut = bed.fault("cut", bed.a.name)
    move.tell(bed.b, "SOURCE_DEAD")
    move.wait("orphaned", result="aborted")
    bed.release()
    bed.heal(cut)
    move.wait("ended", role="destination")
    until(lambda: move.vm.state(bed.b) is None, "the destination to let go")
    move.aborts("refused")


@both_modes
@sandboxed
def test_no_order_frees_an_image_that_a_split_guest_needs(mode):
    bed, move = midway(mode, mib=64)
    lock = bed.a.ask()["guests"][0]["lock"]
    assert not bed.b.ask()["guests"][0]["proofs"]
    for proof in ({}, {"proof": lock}):
        move.tell(bed.a, "COMPLETED", **proof)
    bed.a.ask({"remove": [{"vm": move.vm.name, "generation": 1}]})
    move.tell(bed.b, "SOURCE_DEAD")
    assert len(until(lambda: move.lines("false_proof")[1:], "both refusals")) == 1
    assert move.vm.state(bed.a) == "FROZEN" and move.vm.state(bed.b) == "SPLIT"
    bed.release()
    move.completes()


@sandboxed
def test_the_list_of_missing_pages_outlasts_an_emptied_disk():
    bed, move = midway(mib=64)
    bed.fault("power_off", bed.a.name)
    move.tell(bed.b, "SOURCE_DEAD")
    outcome = move.outcome(bed.b)
    assert outcome["missing_ranges"]
    bed.heal(bed.fault("crash", bed.b.name, disk="empty"))
    assert move.outcome(bed.b) == outcome


@both_modes
@pytest.mark.parametrize("evidence", ["reboot", "verdict"])
@sandboxed
def test_the_source_host_dies_just_after_the_last_install(mode, evidence):
    bed = Agents(hold=["finish"])
    move = bed.move(bed.boot(), mode=mode)
    bed.reach("finish")
    fault = bed.fault("power_off", bed.a.name)
    bed.release()
    bed.heal(fault) if evidence == "reboot" else move.tell(bed.b, "SOURCE_DEAD")
    assert move.outcome(bed.b)["result"] == "COMPLETED"
    move.arrive()


@sandboxed
def test_a_frozen_guest_on_a_restarted_source_does_not_hold_up_its_move():
    bed, move = midway(mib=64)
    freeze = bed.fault("pause", bed.a.name)
    bed.fault("crash", bed.a.name, disk="empty").end()
    bed.a.process.send_signal(signal.SIGCONT)
    until(bed.a.ask, "the new agent")
    restarted = time.time()
    assert "State:\tT" in Path(f"/proc/{move.vm.pid(bed.a)}/status").read_text()
    bed.release()
    move.resumes(restarted)
    move.completes()
    freeze.end()


@pytest.mark.parametrize("point", ["handover", "half"])
@sandboxed
def test_a_source_never_takes_back_a_guest_whose_destination_has_no_record(point):
    bed = Agents(hold=[point])
    move = bed.move(bed.boot(64))
    bed.reach(point)
    bed.heal(bed.fault("power_off", bed.b.name, disk="empty"))
    bed.release()
    move.order(bed.b)  # a second control block, with the right certificate and ticket
    bed.feed.wait("refused_connection", reason="not the control block that was prepared")
    move.tell(bed.b, "ABORT")
    move.tell(bed.a, "ABORT")
    assert move.vm.state(bed.a) == "FROZEN"

    move.tell(bed.a, "DESTINATION_DEAD")
    assert move.outcome(bed.a)["result"] == "LOST"
    bed.heal(bed.fault("crash", bed.a.name, disk="empty"))
    until(lambda: move.vm.state(bed.a) == "KEPT" and not move.report(bed.a), "the kept image")
    assert move.vm.record(bed.a).runs[-1].stop and not move.vm.record(bed.b).runs
    bed.a.ask({"remove": [{"vm": move.vm.name, "generation": 1}]})
    move.leaves_nothing_on(bed.a)


@both_modes
@sandboxed
def test_a_destination_that_was_called_dead_by_mistake_gets_its_pages(mode):
    bed = Agents(hold=["postcopy"])
    move = bed.move(bed.boot(64), mode=mode)
    bed.reach("postcopy")
    cut = bed.fault("cut", bed.b.name)
    move.tell(bed.a, "DESTINATION_DEAD")
    assert move.outcome(bed.a)["result"] == "LOST"
    bed.a.ask({"acknowledged_outcomes": [move.id]})
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()


@both_modes
@pytest.mark.parametrize("side", ["source", "destination"])
@sandboxed
def test_an_abort_before_the_commit(mode, side):
    bed = Agents(hold=["half"])
    move = Move(bed, bed.boot(64), bed.b, mode).begin(wait=mode == "POSTCOPY")
    move.wait("connected") if mode == "POSTCOPY" else bed.reach("half")
    move.tell(getattr(move, side), "ABORT")
    move.aborts()
    bed.release()
    bed.move(move.vm, mode=mode).completes()


@both_modes
@sandboxed
def test_aborts_race_commits(mode):
    bed = Agents(link_mbit=0)
    vm = bed.boot(4)
    for attempt in range(60):
        move = Move(bed, vm, bed.b if vm.host is bed.a else bed.a, mode).begin(wait=True)
        move.wait("connected")
        move.source.ask({"migrate": [{"spec": move.spec}]})
        time.sleep(attempt // 2 * 0.0001)
        move.tell([move.source, move.destination][attempt % 2], "ABORT")
        move.aborts() if move.outcome(move.source)["result"] == "ABORTED" else move.completes()


@pytest.mark.parametrize("point", ["prepare", "handover"])
@sandboxed
def test_the_destinations_guest_dies_before_it_starts(point):
    bed = Agents(hold=[point])
    move = bed.move(bed.boot(64))
    bed.reach(point)
    bed.b.kill_guest()
    bed.feed.wait("guest_died")
    bed.release("prepare")
    move.aborts("refused")


@sandboxed
def test_the_destinations_guest_dies_with_pages_missing():
    bed, move = midway(mib=64)
    bed.b.kill_guest()
    assert move.outcome(bed.b)["result"] == "DIED"
    move.wait("paused", role="source")
    assert move.vm.state(bed.a) == "FROZEN" and move.vm.record(bed.a).runs[-1].stop


@sandboxed
def test_the_source_loses_its_guest_its_agent_and_its_image_with_pages_missing():
    bed, move = midway(mib=64)
    bed.a.kill_guest()
    assert bed.feed.wait("image_outlives_guest")["reason"].endswith("ended on signal 9")
    crash = bed.fault("crash", bed.a.name)
    shutil.rmtree(*bed.a.images())
    bed.heal(crash)
    assert move.outcome(bed.a)["result"] == "DIED"
    assert move.outcome(bed.b)["result"] == "LOST"


@sandboxed
def test_a_guest_moves_on_before_its_last_source_has_heard():
    bed = Agents(hold=["finish"])
    vm = bed.boot(64)
    first = bed.move(vm)
    bed.reach("finish")
    cut = bed.fault("cut", first.path)
    bed.release()
    first.arrive()
    bed.move(vm, bed.c).completes()
    assert first.outcome(bed.b)["result"] == "COMPLETED" and vm.state(bed.a) == "FROZEN"
    cut.end()
    (proof,) = bed.c.ask()["guests"][0]["proofs"]  # it has travelled with the guest
    first.tell(bed.a, "COMPLETED", proof=proof)
    assert first.outcome(bed.a)["result"] == "COMPLETED"
    first.leaves_nothing_on(bed.a)


@sandboxed
def test_no_room_on_the_destination():
    bed = Agents(memory_mib=100)
    bed.boot(64, on=bed.b)
    bed.move(bed.boot(64)).aborts("no room: 64 MiB needed, 36 free")


@sandboxed
def test_the_destination_runs_out_of_memory():
    bed = Agents(start=False)
    system.mount("tmpfs", sandbox.ROOT / "small", "huge=always,size=32m")
    bed.b.flags["huge-dir"] = sandbox.ROOT / "small"
    bed.start_agents()
    bed.move(bed.boot(64)).aborts("out of memory")


def forbid_userfaultfd():
    """For this thread and the processes that it starts."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, fail = 0x7FFF0000, 0x50000 | errno.ENOSYS
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    seccomp.seccomp_rule_add(rules, fail, seccomp.seccomp_syscall_resolve_name(b"userfaultfd"), 0)
    assert seccomp.seccomp_load(rules) == 0


@sandboxed
def test_no_userfaultfd_on_the_destination():
    bed = Agents(start=False)
    with ThreadPoolExecutor(1, initializer=forbid_userfaultfd) as thread:
        thread.submit(bed.b.start).result()
    bed.start_agents()
    bed.move(bed.boot(64)).aborts("userfaultfd")


@sandboxed
def test_a_host_is_not_safe_to_reboot_while_it_holds_pages():
    bed, move = midway(mib=64, hold=["finish"])
    assert not bed.a.ask({"service": "DRAINING"})["safe_to_reboot"]
    bed.heal(bed.fault("crash", bed.a.name, disk="empty"))
    assert not bed.a.ask({"service": "DRAINING"})["safe_to_reboot"]
    bed.release("half")
    bed.reach("finish")
    assert not bed.a.ask()["safe_to_reboot"]
    bed.release()
    move.completes()
    assert bed.a.ask()["safe_to_reboot"]
    bed.move(move.vm, bed.a).aborts("cordoned")
