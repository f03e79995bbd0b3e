"""Paths that connect but carry no pages, sources that change address, and hung streams."""

import time

import pytest

from tests.lab import system
from tests.lab.check.recovery import RESUME_LIMIT_S
from tests.integration.rigs.agents import (
    Agents,
    Move,
    both_modes,
    counter,
    midway,
    sandboxed,
    until,
)
from tests.integration.rigs.fleet import Fleet


def soon(condition, what):
    return system.wait_until(condition, what, 3 * RESUME_LIMIT_S)


@both_modes
@pytest.mark.parametrize("one_way", ["in", "out"])
@sandboxed
def test_no_guest_is_handed_over_across_a_black_hole(mode, one_way):
    bed = Agents()
    vm = bed.boot(16)
    hole = bed.fault("black_hole", (bed.a.name, bed.b.name), mtu=1400, one_way=one_way)
    move = bed.move(vm, mode=mode)
    obstacle = lambda: move.report(bed.b).get("obstacle", "")
    soon(lambda: "large ones vanish" in obstacle() or move.lines("committed"), "the diagnosis")
    assert not move.lines("committed") and not vm.record(bed.a).runs[0].stop
    hole.end()
    move.completes()


@sandboxed
def test_a_black_hole_that_opens_while_a_move_waits_its_turn_is_found_before_the_handover():
    bed = Agents()
    move = Move(bed, bed.boot(16), bed.b).begin(wait=True)
    move.wait("connected")
    time.sleep(0.5)
    hole = bed.fault("black_hole", move.path, mtu=1400)
    move.repeat_order()
    soon(lambda: move.lines("switched") or move.lines("committed"), "the diagnosis")
    assert not move.lines("committed")
    hole.end()
    move.completes()


@sandboxed
def test_a_black_hole_is_found_by_a_held_precopy_that_has_nothing_left_to_copy():
    bed = Agents(hold=["half"])
    move = bed.move(bed.boot(16, pattern="idle"), mode="HYBRID")
    bed.reach("half")
    move.order(bed.a, wait=True)
    bed.release()
    until(lambda: len(move.lines("another_pass")) >= 2, "passes while it is held")
    hole = bed.fault("black_hole", move.path, mtu=1400)
    soon(lambda: move.lines("switched"), "the diagnosis")
    move.repeat_order()
    time.sleep(0.5)
    assert not move.lines("committed")
    hole.end()
    move.completes()


@pytest.mark.parametrize("mtu", [1400, 600])
@pytest.mark.parametrize("pattern", ["zipf", "idle"])
@sandboxed
def test_a_black_hole_in_mid_move_is_worked_round(mtu, pattern):
    bed, move = midway(mib=64, pattern=pattern)
    bed.fault("black_hole", move.path, mtu=mtu)
    began = time.time()
    bed.release()
    assert soon(lambda: move.lines("finished"), "the last page")
    move.resumes(began, after_epoch=1)
    move.completes()


@sandboxed
def test_a_job_goes_round_a_host_behind_a_black_hole():
    fleet = Fleet()
    names = [f"vm{number}" for number in range(4)]
    for name in names:
        fleet.create(name, fleet.a, mib=16)
    fleet.fault("black_hole", (fleet.a.name, fleet.b.name), mtu=1400)
    job = fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    soon(lambda: fleet.api.get(f"/v1/jobs/{job}")["state"] == "completed", "the evacuation")
    reasons = [m["reason"] for m in fleet.api.get("/v1/migrations?state=aborted")["items"]]
    assert reasons and all("large ones vanish" in reason for reason in reasons)
    for name in names:
        assert fleet.vm(name)["host"] != fleet.b.name
        fleet.verify(name)


@pytest.mark.parametrize("mode", ["postcopy", "hybrid"])
@sandboxed
def test_a_black_hole_is_named_though_the_first_channel_broke_before_it_was_found(mode):
    fleet = Fleet()
    fleet.create("vm", fleet.a, mib=16)
    path = fleet.a.name, fleet.b.name
    fleet.fault("black_hole", path, mtu=1400)
    fleet.submit({"kind": "migrate", "vm": "vm", "destination": fleet.b.name, "mode": mode})
    soon(lambda: fleet.feed.find("connected"), "the first channel")
    time.sleep(0.1)  # the source says to proceed meanwhile
    fleet.fault("reset", path)
    aborted = soon(lambda: fleet.api.items("/v1/migrations", "&state=aborted"), "the abort")
    assert "large ones vanish" in aborted[0]["reason"]


@sandboxed
def test_a_move_that_makes_no_progress_is_shown_as_stuck():
    """Even small segments are too large for this path, though TCP's own handshake passes."""
    fleet = Fleet()
    fleet.create("vm", fleet.a, mib=64)
    look = fleet.split("vm", fleet.b, mbit=50)
    assert not look()["stuck_for_s"]
    hole = fleet.fault("black_hole", (fleet.a.name, fleet.b.name), mtu=300)
    soon(lambda: look()["stuck_for_s"] >= 3, "the move to be called stuck")
    cause = "open, and then nothing comes back"
    assert cause in look()["likely_cause"] and cause in fleet.says("migration explain vm")
    assert "Needs attention: Moves are stuck" in fleet.says("status")
    hole.end()
    soon(lambda: not fleet.concerns() and not look()["stuck_for_s"], "progress")
    fleet.verify("vm")


def renumber(host, address):
    """Restarts the host's agent on another address."""
    restart = host.crash()
    with system.inside(host.name):
        shown = system.run("ip", "-brief", "-4", "address", "show", "dev", "eth0").split()[-1]
        prefix = shown.split("/")[1]
        changes = [f"address del {shown} dev eth0", f"address add {address}/{prefix} dev eth0"]
        system.batch("ip", changes)
    host.flags |= {"listen": f"{address}:7500", "metrics-listen": None}
    restart()


@sandboxed
def test_a_move_resumes_after_its_sources_address_has_changed():
    fleet = Fleet()
    fleet.create("vm", fleet.a, mib=64)
    look = fleet.split("vm", fleet.b, mbit=50)
    for address in ("10.0.1.99", fleet.a.place.address):
        renumber(fleet.a, address)
        since = time.time()
        assert fleet.feed.wait("flowing", RESUME_LIMIT_S, since=since)
    until(lambda: look()["state"] == "completed", "the end")
    fleet.verify("vm")


@sandboxed
def test_a_new_address_at_which_another_host_answers_harms_nothing():
    """That host has no such migration, so it would answer SourceGone, which must not be trusted."""
    bed, move = midway(mib=64)
    route = lambda host: {"routes": [{"migration": move.id, "source_address": host.lane_address}]}
    bed.b.ask(route(bed.c))
    bed.fault("reset", move.path)
    until(lambda: "another host answered" in move.report(bed.b).get("obstacle", ""), "a refusal")
    bed.b.ask(route(bed.a))
    bed.release()
    move.completes()


@pytest.mark.parametrize("pattern", ["zipf", "idle"])
@sandboxed
def test_a_hung_stream_is_replaced_and_not_waited_out(pattern):
    bed, move = midway(mib=64, pattern=pattern)
    bed.fault("hang", move.path)
    bed.release()
    move.completes()
    (pause,) = move.lines("paused", role="destination")
    assert pause["reason"] == "a new connection answered first"


@sandboxed
def test_a_probe_that_gets_no_answer_fences_nothing():
    bed, move = midway(mib=64)
    bed.fault("cut", move.path)
    until(lambda: counter(bed.b, "probes"), "a probe")
    assert move.wait("paused", role="destination")["reason"] == "silence"


@sandboxed
def test_a_link_that_turns_slow_causes_no_storm_of_redials():
    bed = Agents(hold=["half"], link_mbit=1000)
    moves = [bed.move(bed.boot(8, accesses_per_s=20)) for _ in range(20)]
    bed.reach("half", len(moves))
    before = counter(bed.b, "probes")
    slow = bed.fault("slow", bed.a.name, mbit=10)
    bed.release()
    time.sleep(10)
    assert counter(bed.b, "probes") - before <= 3 * len(moves)
    assert counter(bed.b, "pauses") <= len(moves)
    slow.end()
    for move in moves:
        move.completes()


@sandboxed
def test_a_crowd_whose_streams_hung_is_not_taken_for_an_overload():
    """An overloaded path is given seconds to answer, so the next hang would cost that long."""
    bed = Agents(hold=["half"])
    moves = [bed.move(bed.boot(16, pattern="idle")) for _ in range(6)]
    bed.reach("half", len(moves))
    bed.fault("hang", moves[0].path)
    bed.release()
    for move in moves:
        move.completes()
        assert not move.outcome(bed.b)["last_report"].get("congested")


@sandboxed
def test_a_host_behind_a_black_hole_is_still_heard():
    """Its reports are larger than the hole lets through."""
    fleet = Fleet()
    for number in range(12):
        fleet.create(
            f"a-guest-with-a-long-name-{number}", fleet.a, mib=4, workload={"pattern": "idle"}
        )
    fleet.fault("black_hole", fleet.a.name, mtu=600)
    time.sleep(RESUME_LIMIT_S)
    for _ in range(20):
        assert fleet.api.get(f"/v1/hosts/{fleet.a.name}")["reachable"]
        time.sleep(0.2)
