"""Hybrid mode's further passes, and a guest's huge mappings after tracking and post-copy."""

import time

import pytest

from tests.lab.run.mappings import huge_mapped_kib
from tests.integration.rigs.agents import Agents, both_modes, sandboxed, until

WRITER = {"pattern": "uniform", "write_percent": 100, "zeroing_percent": 10}


def has_its_huge_mappings(vm):
    return huge_mapped_kib(vm.pid(vm.host)) == vm.spec["pages"] * 4


@pytest.mark.parametrize("fault", ["reset", "source", "destination"])
@sandboxed
def test_a_later_pass_survives(fault):
    bed = Agents()
    move = bed.move(bed.boot(32, accesses_per_s=400, **WRITER), mode="HYBRID", bandwidth_mbit=100)
    move.wait("another_pass")
    if fault == "reset":
        bed.fault("reset", bed.a.name)
    else:
        bed.heal(bed.fault("crash", getattr(move, fault).name))
    if fault == "source":
        move.repeat_order()
    move.completes()


@pytest.mark.parametrize("pattern", ["zipf", "idle"])
@sandboxed
def test_a_precopy_outlasts_its_sources_agent_with_no_order_and_a_held_handover_waits(pattern):
    bed = Agents(hold=["half"])
    move = bed.move(bed.boot(32, pattern=pattern, accesses_per_s=400), mode="HYBRID")
    bed.reach("half")
    move.order(bed.a, wait=True)
    bed.heal(bed.fault("crash", bed.a.name))
    healed = time.time()
    bed.release()
    move.resumes(healed, after_epoch=1)
    until(lambda: len(move.lines("another_pass", since=healed)) >= 2, "passes while it is held")
    assert not move.lines("committed")
    move.repeat_order()
    move.completes()


@sandboxed
def test_a_precopy_that_was_not_held_is_finished_by_the_next_agent_with_no_order():
    bed = Agents(hold=["half"])
    move = bed.move(bed.boot(32, accesses_per_s=400), mode="HYBRID")
    bed.reach("half")
    bed.heal(bed.fault("crash", bed.a.name))
    bed.release()
    move.completes()


@sandboxed
def test_a_guest_that_outwrites_the_link_goes_to_postcopy_early():
    bed = Agents(hold=["postcopy"])
    vm = bed.boot(32, accesses_per_s=20_000, **WRITER)
    move = bed.move(vm, mode="HYBRID", bandwidth_mbit=40)
    bed.reach("postcopy")
    assert all(line["data_pages_arrived"] < line["data_pages"] for line in move.lines("progress"))
    assert not move.lines("another_pass")
    bed.release()
    move.completes()


@both_modes
@sandboxed
def test_huge_mappings_come_back_after_a_move(mode):
    bed = Agents()
    vm = bed.boot(64)
    bed.move(vm, mode=mode).completes()
    until(lambda: has_its_huge_mappings(vm), "its huge mappings")


@sandboxed
def test_huge_mappings_come_back_after_an_aborted_precopy():
    bed = Agents(hold=["half"])
    vm = bed.boot(64, accesses_per_s=100)
    move = bed.move(vm, mode="HYBRID")
    bed.reach("half")
    move.tell(bed.a, "ABORT")
    move.aborts()
    until(lambda: has_its_huge_mappings(vm), "its huge mappings")


@pytest.mark.parametrize("bits", ["huge", "none"])
@sandboxed
def test_a_guest_without_accessed_bits_moves_after_its_writes_are_watched(bits):
    bed = Agents()
    bed.move(bed.boot(256, accessed_bits=bits)).completes()
