"""Moves, and agents, go round a dead main network over the management network."""

import time

import pytest

from tests.lab import system
from tests.lab.check.recovery import RESUME_LIMIT_S
from tests.lab.plan.topology import FALLBACK, LANE_PORT, MAIN
from tests.integration.rigs.agents import Agents, both_modes, sandboxed, until
from tests.integration.rigs.fleet import Fleet


def soon(condition, what):
    return system.wait_until(condition, what, RESUME_LIMIT_S)


def split_on_two_networks(mode="POSTCOPY"):
    """There is no controller, so nothing here can depend on one."""
    point = "half" if mode == "POSTCOPY" else "postcopy"
    bed = Agents(hold=[point], link_mbit=1000, fallback_mbit=100)
    vm = bed.boot(128, pattern="uniform", accesses_per_s=50)
    second_address = f"{bed.a.place.fallback_address}:{LANE_PORT}"
    move = bed.move(vm, mode=mode, source_fallback_address=second_address)
    bed.reach(point)
    return bed, move


def is_on(move, network):
    report = move.report(move.destination)
    on_fallback = report.get("fallback", False)
    return report["state"] == "TRANSFERRING" and on_fallback == (network == FALLBACK)


@both_modes
@pytest.mark.parametrize("one_way", [None, "in", "out"])
@sandboxed
def test_a_split_guest_runs_through_a_cut_and_its_move_goes_back(mode, one_way):
    bed, move = split_on_two_networks(mode)
    cut = bed.fault("cut", move.path, one_way=one_way)
    soon(lambda: is_on(move, FALLBACK), "the fallback network")
    missing = lambda: int(move.report(bed.b)["pages_missing"])
    before = missing()
    soon(lambda: missing() <= before - 10, "faults to be served")
    move.vm.runs_on(bed.b)
    cut.end()
    soon(lambda: is_on(move, MAIN), "the main network")
    # Going back is no pause, on either side.
    assert len(move.lines("paused", role="source")) == 1
    assert len(move.lines("paused", role="destination")) == 1
    bed.release()
    move.completes()


@pytest.mark.parametrize("first_back", [MAIN, FALLBACK])
@sandboxed
def test_both_networks_fail_and_either_is_enough(first_back):
    bed, move = split_on_two_networks()
    cuts = {MAIN: bed.fault("cut", move.path)}
    soon(lambda: is_on(move, FALLBACK), "the fallback network")
    cuts[FALLBACK] = bed.fault("cut", move.path, network=FALLBACK)
    move.vm.blocks_on(bed.b)
    time.sleep(2)
    move.resumes(bed.heal(cuts.pop(first_back)))
    soon(lambda: is_on(move, first_back), "the network that works")
    cuts.popitem()[1].end()
    bed.release()
    move.completes()


@sandboxed
def test_a_main_network_that_flaps_is_left_alone():
    bed, move = split_on_two_networks()
    flap = bed.fault("flap", move.path, down_s=1, up_s=0.7)
    time.sleep(8)
    assert [line["network"] for line in move.lines("switched", role="destination")] == [FALLBACK]
    flap.end()
    bed.release()
    move.completes()


@pytest.mark.parametrize("side", ["source", "destination"])
@sandboxed
def test_an_agent_that_restarts_finds_the_fallback_network_again(side):
    bed, move = split_on_two_networks()
    cut = bed.fault("cut", move.path)
    soon(lambda: is_on(move, FALLBACK), "the fallback network")
    move.resumes(bed.heal(bed.fault("crash", getattr(move, side).name)))
    cut.end()
    bed.release()
    move.completes()


@sandboxed
def test_bulk_keeps_within_the_racks_cap_and_operators_see_the_network():
    """The lab gives agents half of each link as its cap, so 40 Mbit/s for the rack."""
    fleet = Fleet(racks=2, hosts_per_rack=2, fallback_mbit=400, fallback_uplink_mbit=80)
    hosts = list(fleet.hosts.values())
    for number in (0, 1):
        fleet.create(f"vm{number}", hosts[number], mib=128, workload={"pattern": "idle"})
    looks = [fleet.split(f"vm{number}", hosts[2 + number], mbit=100) for number in (0, 1)]
    reboot = fleet.fault("switch_reboot", "r0")
    shown = {"moves_on_fallback", "hosts_on_fallback"}
    soon(lambda: fleet.concerns() == shown, "the leader to hear of it over the fallback network")
    assert all(look()["network"] == "fallback" and look()["state"] == "postcopy" for look in looks)
    assert "Moves are on the fallback network" in fleet.says("status")
    assert "it is on the fallback network" in fleet.says("migration explain vm0")

    time.sleep(0.5)
    done = lambda: (time.time(), sum(look()["bytes_done"] for look in looks))
    began, before = done()
    time.sleep(4)
    ended, after = done()
    assert 10 < (after - before) * 8 / 1e6 / (ended - began) <= 1.1 * 40

    reboot.end()
    soon(lambda: not fleet.concerns(), "everything to go back")
    for number in (0, 1):
        fleet.verify(f"vm{number}")


@sandboxed
def test_no_move_starts_over_the_fallback_network_unless_asked():
    fleet = Fleet(racks=2, hosts_per_rack=1, fallback_mbit=400)
    fleet.create("vm", fleet.a, mib=16)
    fleet.fault("switch_reboot", "r0")
    soon(lambda: "hosts_on_fallback" in fleet.concerns(), "the host to be heard that way")
    job = fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    time.sleep(3)
    assert not fleet.api.get("/v1/migrations")["items"]
    fleet.api.insist("POST", f"/v1/jobs/{job}/cancel", {})
    fleet.ends("cancelled")
    fleet.says(f"evacuate {fleet.a.name} --over-fallback --detach")
    until(lambda: fleet.vm("vm")["host"] == fleet.b.name, "the move")
    fleet.verify("vm")


@sandboxed
def test_a_move_whose_main_path_alone_is_cut_is_tried_elsewhere():
    fleet = Fleet(fallback_mbit=400)
    for number in range(2):
        fleet.create(f"vm{number}", fleet.a, mib=16)
    fleet.fault("cut", (fleet.a.name, fleet.b.name))
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    fleet.ends()
    reasons = [m["reason"] for m in fleet.api.get("/v1/migrations?state=aborted")["items"]]
    assert reasons and all("the main network is down" in reason for reason in reasons)
    assert not fleet.feed.find("committed", destination=fleet.b.name)
