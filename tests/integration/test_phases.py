"""A cut, and a kill of either agent, at each phase of moving a busy 1 GiB guest.

In hybrid mode, `postcopy`, `paused` and `reconcile` come before the final dirty sync.
"""

import time

import pytest

from tests.integration.rigs.agents import Agents, both_modes, sandboxed, until

PHASES = ["prepare", "handover", "postcopy", "paused", "reconcile", "finish"]
each_phase = pytest.mark.parametrize("phase", PHASES)


def held_at(phase, mode):
    recovering = phase in ("paused", "reconcile")
    bed = Agents(hold=[phase, "postcopy"] if recovering else [phase], link_mbit=0)
    bed.on_hosts(lambda host: host.remember_disk())
    move = bed.move(bed.boot(), mode=mode)
    if recovering:
        bed.reach("postcopy")
        bed.fault("reset", move.path)
    bed.reach(phase)
    return bed, move


@both_modes
@each_phase
@sandboxed
def test_cut(mode, phase):
    bed, move = held_at(phase, mode)
    fault = bed.fault("cut", move.path)
    bed.release()
    time.sleep(3)  # twice the silence limit
    if phase == "handover":
        assert move.vm.record(bed.a).runs[-1].stop and not move.vm.record(bed.b).runs
    move.resumes(bed.heal(fault))
    move.completes()


@both_modes
@each_phase
@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@sandboxed
def test_kill(mode, phase, side, disk):
    bed, move = held_at(phase, mode)
    fault = bed.fault("crash", getattr(move, side).name, disk=disk)
    bed.release()
    if (mode, phase) == ("POSTCOPY", "postcopy"):
        move.vm.blocks_on(bed.b)  # rather than reading zeros
    healed = bed.heal(fault)
    move.repeat_order()
    move.resumes(healed)
    move.completes()


@both_modes
@sandboxed
def test_kills_at_no_chosen_moment(mode):
    """Nothing is in flight at a hold point, so these kills come at random, during installs."""
    bed = Agents(hold=["finish"], link_mbit=1000)
    move = bed.move(bed.boot(), mode=mode)
    since = 0
    for victims in 5 * [[bed.b], [bed.a], [bed.b], [bed.a, bed.b]]:
        until(lambda: move.lines("progress", since=since) or move.lines("finished"), "progress")
        for fault in [bed.fault("crash", host.name, disk="empty") for host in victims]:
            since = bed.heal(fault)
        move.repeat_order()
    bed.release()
    move.completes()
