"""A guest that is handed over whole, and a cut or a death at each step of that."""

import os
import queue
import signal

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import Agents, Move, counter, sandboxed, until
from tests.integration.rigs.real_vms import LinuxAgents, meddling, with_linux
from tests.integration.test_qualification import assert_same_images
from tests.integration.test_upgrade import replace

# The longest that may be set, so that a busy machine splits no guest here.
LIMIT = {"whole_handover_ms": 5000}


def held_at(*points: str, **guest: object) -> tuple[Agents, Move]:
    bed = Agents(hold=points)
    # It writes so slowly that even a starved pre-copy finishes its first pass.
    move = bed.move(bed.boot(64, accesses_per_s=500, **guest), mode="HYBRID", **LIMIT)
    bed.reach(points[0])
    return bed, move


def assert_whole(move: Move) -> None:
    assert move.outcome(move.destination)["last_report"]["whole"]
    assert not move.vm.record(move.destination).waits


@pytest.mark.parametrize("huge_pages", [True, False])
@sandboxed
def test_a_guest_arrives_whole_and_never_faults(huge_pages: bool) -> None:
    bed, move = held_at("residue", huge_pages=huge_pages, zero_percent=30)
    bed.release()
    move.completes()
    assert_whole(move)
    assert counter(bed.b, "page_faults") == 0


@sandboxed
def test_a_cut_in_the_stop_costs_only_that_stop() -> None:
    bed, move = held_at("residue")
    cut = bed.fault("cut", move.path)
    bed.release()
    move.wait("handover_put_off")
    move.vm.runs_on(bed.a)
    assert not move.lines("committed")
    bed.heal(cut)
    move.completes()
    assert_whole(move)


@sandboxed
def test_a_destination_that_dies_in_the_stop_costs_only_that_stop() -> None:
    bed, move = held_at("residue")
    bed.fault("power_off", bed.b.name)
    bed.release()
    move.wait("handover_put_off")
    move.tell(bed.a, "DESTINATION_DEAD")
    assert move.outcome(bed.a)["result"] == "ABORTED"
    move.vm.verify()


@pytest.mark.parametrize("point", ["residue", "handover", "finish"])
@pytest.mark.parametrize("side", ["source", "destination"])
@sandboxed
def test_an_agent_is_killed(point: str, side: str) -> None:
    bed, move = held_at(point)
    crash = bed.fault("crash", getattr(move, side).name, disk="empty")
    bed.release()
    healed = bed.heal(crash)
    move.repeat_order()
    move.resumes(healed)
    move.completes()


@sandboxed
def test_a_destination_with_every_page_starts_only_on_hearing_the_commit() -> None:
    bed, move = held_at("handover")
    cut = bed.fault("cut", move.path)
    bed.release()
    move.wait("paused")
    assert move.vm.record(bed.a).runs[-1].stop and not move.vm.record(bed.b).runs
    move.resumes(bed.heal(cut))
    move.completes()
    assert_whole(move)


@sandboxed
def test_a_guest_that_has_yet_to_load_needs_neither_its_source_nor_its_first_agent() -> None:
    bed, move = held_at("handover")
    os.kill(pid := move.vm.pid(bed.b), signal.SIGSTOP)
    bed.release()
    until(lambda: move.report(bed.b)["pages_missing"] in (0, "0"), "the commit to be heard")
    start_again = bed.b.crash()
    bed.fault("power_off", bed.a.name)
    os.kill(pid, signal.SIGCONT)
    start_again()
    move.wait("finished")
    move.tell(bed.b, "SOURCE_DEAD")
    assert move.outcome(bed.b)["result"] == "COMPLETED"
    move.arrive()


def check_death_of_the_source() -> None:
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=128), ["finish"])
    api, holds = fleet.api, queue.Queue[object]()
    fleet.holds.on_hold = holds.put
    fleet.start()
    workload = {"seed": 1, "pattern": "zipf", "accesses_per_s": 100}
    guest = {"id": "vm", "host": "r0h0", "memory_mib": 16, "workload": workload}
    api.insist("POST", "/v1/vms", guest)
    until(lambda: api.get("/v1/vms/vm")["state"] == "running", "the guest to run")
    api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": "vm", "mode": "hybrid"} | LIMIT)
    holds.get(timeout=60)
    fleet.fault("power_off", "r0h0")
    until(lambda: api.get("/v1/hosts/r0h0")["state"] == "dead", "the source to be called dead")
    (move,) = until(lambda: api.items("/v1/migrations", "&state=completed"), "the move")
    assert move["whole"]
    until(lambda: api.get("/v1/vms/vm")["state"] == "running", "the guest to be at rest")
    events = api.get("/v1/events?vm=vm")["items"]
    assert events and not [event for event in events if "lost" in event.get("state", "")]
    assert fleet.hosts["r0h1"].verify("vm", 2, workload)["ok"]


@pytest.mark.parallel
def test_the_leader_reports_no_loss_when_the_source_of_a_whole_guest_dies() -> None:
    sandbox.run(check_death_of_the_source)


@with_linux
def test_a_linux_vm_arrives_byte_for_byte_after_a_stop_that_was_given_up() -> None:
    bed = LinuxAgents(hold=["residue"], link_mbit=1000, flags={"r0h1": meddling("never_run")})
    vm = bed.boot_busy()

    def move_at_the_second_stop() -> Move:
        move = bed.move(vm, mode="HYBRID", **LIMIT)
        bed.reach("residue")
        cut = bed.fault("cut", move.path)
        bed.release()
        move.wait("handover_put_off")
        vm.runs_on()
        bed.heal(cut)
        assert move.wait("started")["whole"]
        return move

    assert_same_images(bed, vm, move_at_the_second_stop)


@with_linux
def test_a_busy_linux_vm_runs_on_after_a_whole_handover() -> None:
    bed = LinuxAgents()
    move = bed.move(bed.boot_busy(), mode="HYBRID", **LIMIT)
    move.completes()
    assert move.wait("started")["whole"]
    assert counter(bed.b, "page_faults") == 0


@previous_release.needed
@sandboxed
def test_a_guest_moves_to_and_from_the_last_release_whole() -> None:
    bed = Agents()
    replace(bed.b, previous_release.PROGRAMS)
    system.wait_until(lambda: bed._answers(bed.b), "the old agent")
    vm = bed.boot(64)
    for destination in (bed.b, bed.a):
        move = bed.move(vm, to=destination, mode="HYBRID", **LIMIT)
        move.completes()
        assert move.wait("started")["whole"]
