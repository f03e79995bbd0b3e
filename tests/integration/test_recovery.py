"""What a resume costs, what it keeps, and what a guest sees of its memory meanwhile."""

import os
import resource
import time
from pathlib import Path

import pytest

from tests.integration.rigs.agents import (
    PAGES_IN_MIB,
    Agents,
    both_modes,
    counter,
    midway,
    sandboxed,
    until,
)

GIANT = {"mib": 512 * 1024, "huge_pages": False, "zero_percent": 99.95, "accesses_per_s": 200}
GIANT |= {"flags": {"overcommit": "true"}}


def resume_after_a_cut(bed, move):
    """Returns the destination's line about agreeing."""
    began = time.time()
    fault = bed.fault("cut", move.path)
    move.wait("paused", role="destination", since=began)
    return move.wait("reconciled", since=bed.heal(fault))


@both_modes
@pytest.mark.parametrize("guest", [{}, GIANT], ids=["1GiB", "sparse512GiB"])
@sandboxed
def test_an_ordinary_resume_costs_at_most_4_kib(mode, guest):
    bed, move = midway(mode, **guest)
    for _ in range(2):
        agreed = resume_after_a_cut(bed, move)
        assert agreed["bytes"] <= 4096 and not agreed["full_map"]
    bed.release()
    move.completes()


@pytest.mark.parametrize("guest", [{"pattern": "uniform"}, GIANT], ids=["1GiB", "sparse512GiB"])
@sandboxed
def test_the_full_map_follows_when_the_digests_differ(guest):
    bed, move = midway(**guest)
    bed.reach("half")
    healed = bed.heal(bed.fault("crash", bed.a.name))
    agreed = move.wait("reconciled", since=healed)
    assert agreed["full_map"] and agreed["bytes"] < move.vm.spec["pages"] / 8 + 4096
    assert not resume_after_a_cut(bed, move)["full_map"]
    bed.release()
    move.completes()


@sandboxed
def test_blocked_vcpus_are_served_first():
    bed, move = midway(mib=256, pattern="uniform", accesses_per_s=200)
    bed.reach("half")
    fault = bed.fault("cut", move.path)
    move.vm.blocks_on(bed.b)
    bed.heal(fault)
    move.vm.runs_on(bed.b)  # while bulk transfer is still held
    bed.release()
    move.completes()


@both_modes
@pytest.mark.parametrize("fault", ["reset", "source crash", "destination crash"])
@sandboxed
def test_a_bandwidth_cap_holds_across_resumes(mode, fault):
    mib, mbit = 64, 100
    bed = Agents(hold=["half"], link_mbit=0)
    move = bed.move(bed.boot(mib, pattern="idle"), mode=mode, bandwidth_mbit=mbit)
    bed.reach("half")
    *side, do = fault.split()
    healed = bed.heal(bed.fault(do, getattr(move, side[0]).name if side else move.path))
    move.repeat_order()
    move.wait("reconciled")
    released = max(healed, time.time())
    bed.release()
    least_s = mib / 2 * 2**20 * 8 / (mbit * 1e6)
    assert move.wait("finished")["time"] - released >= 0.95 * least_s
    move.completes()


@sandboxed
def test_a_fault_that_a_dead_agent_had_read_is_served_by_the_next():
    bed = Agents(hold=["postcopy"])
    move = bed.move(bed.boot(256, vcpus=8, pattern="uniform", accesses_per_s=100))
    bed.reach("postcopy")
    cut = bed.fault("cut", move.path)
    blocked = move.vm.blocks_on(bed.b)
    until(lambda: move.report(bed.b)["blocked_vcpus"] == 8, "the agent to read the faults")
    crash = bed.fault("crash", bed.b.name)
    time.sleep(1)  # with no agent, only the guest's own userfaultfd keeps zeros out
    assert move.vm.blocks_on(bed.b) == blocked
    bed.heal(crash)
    bed.heal(cut)
    move.vm.runs_on(bed.b)  # while bulk transfer is still held
    bed.release()
    move.completes()


@sandboxed
def test_a_page_that_finds_no_memory_stays_missing_and_is_asked_for_again():
    """A sparse image takes its memory as pages come. A limit on files' sizes denies it that."""
    bed = Agents(hold=["postcopy"])
    move = bed.move(bed.boot(64, huge_pages=False, pattern="uniform", accesses_per_s=50))
    bed.reach("postcopy")
    limit = lambda size: resource.prlimit(bed.b.process.pid, resource.RLIMIT_FSIZE, (size, -1))
    limit(8 << 20)
    bed.release()
    assert "out of memory" in move.wait("paused", role="destination")["reason"]
    move.vm.blocks_on(bed.b)
    healed = time.time()
    limit(-1)
    move.resumes(healed)
    move.completes()


@both_modes
@pytest.mark.parametrize("huge_pages", [True, False], ids=["huge", "sparse"])
@sandboxed
def test_odd_sizes_and_zero_pages(mode, huge_pages):
    bed = Agents(link_mbit=0)
    for pages in (1, 63, 65, 511, 513, 64 * PAGES_IN_MIB + 37):
        vm = bed.boot(pages=pages, vcpus=min(pages, 3), huge_pages=huge_pages, zero_percent=50)
        for host in (bed.b, bed.c, bed.a):
            bed.move(vm, host, mode).completes()


@pytest.mark.parametrize("huge_pages", [True, False], ids=["huge", "sparse"])
@sandboxed
def test_zero_pages_travel_as_ranges_and_are_never_taken_for_missing_ones(huge_pages):
    bed = Agents(hold=["postcopy"])
    idle = bed.move(bed.boot(256, huge_pages=huge_pages, zero_percent=90, pattern="idle"))
    reader = bed.boot(64, on=bed.c, huge_pages=huge_pages, zero_percent=50, pattern="uniform")
    faulting = bed.move(reader)
    bed.reach("postcopy", 2)
    until(lambda: len(reader.record(bed.b).waits) > 2000, "faults on pages of both kinds")
    bed.release()
    idle.completes()
    faulting.completes()
    assert counter(bed.a, "page_bytes_sent") < 0.15 * 256 * 2**20


@sandboxed
def test_many_migrations_both_ways_take_no_more_threads_and_leak_nothing():
    bed = Agents(hold=["postcopy"], link_mbit=0)
    agent = Path(f"/proc/{bed.a.process.pid}")
    count = lambda what: len(os.listdir(agent / what))
    vms = [bed.boot(8, on=host, accesses_per_s=100) for host in 30 * [bed.a, bed.b]]
    threads, descriptors = count("task"), count("fd")
    for mode in ("POSTCOPY", "HYBRID", "POSTCOPY"):
        moves = [bed.move(vm, bed.b if vm.host is bed.a else bed.a, mode) for vm in vms]
        bed.reach("postcopy", len(vms))
        assert count("task") == threads
        bed.release()
        for move in moves:
            move.completes()
    until(lambda: count("fd") <= descriptors, "the descriptors to be closed")
    assert agent.joinpath("maps").read_text().count("ferry-control") == 30


@pytest.mark.parametrize("huge_pages", [True, False], ids=["dense", "sparse"])
@pytest.mark.parametrize("zeroing_percent", [30, 100])
@sandboxed
def test_pages_that_are_cleared_after_their_pre_copy_arrive_as_zeros(huge_pages, zeroing_percent):
    """At 100%, whole frames have no payload; at 30%, some pages only begin with zeros."""
    bed = Agents(hold=["half"])
    workload = {"pattern": "sequential", "write_percent": 100, "zeroing_percent": zeroing_percent}
    vm = bed.boot(32, huge_pages=huge_pages, accesses_per_s=1000, **workload)
    move = bed.move(vm, mode="HYBRID")
    bed.reach("half")
    steps = lambda: min(vm.record(bed.a).last_steps)
    copied_at = steps()
    until(lambda: steps() > copied_at + 1000, "the guest to clear pages that were copied")
    bed.release()
    move.completes()
