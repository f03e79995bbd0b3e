"""Firmware that is bad late, or on some hardware only. Once it has shown, it must not spread."""

import time

import pytest

from tests.lab import system
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import LATE, ROLL, WATCH_S, Fleet

# From a sign's showing in the API to the last order that it could not stop, in any cell.
REACTION_S = 1.5
FALLBACK = {"fallback_mbit": 100, "fallback_uplink_mbit": 100}


def spare_the_canary(fleet, flaw):
    """Starts a slow roll, in which only the second and third hosts get the flaw. Returns one of
    them that carries guests. The flaw strikes when the BMC is hurried."""

    def choose_the_next_firmware(_):
        fleet.use_firmware(flaw if len(fleet.patched()) < 2 else None, after_s=LATE)
        time.sleep(1)

    fleet.bmc.in_mid_flash = choose_the_next_firmware
    fleet.submit(ROLL | {"soak_s": 1, "max_hosts_down": 1, "patch_deadline_s": 10})
    fleet.await_job(lambda job: job["hosts"]["done"] >= 3)
    at_rest = lambda host: host.guests() and not host.ask()["migrations"]
    flawed = [fleet.hosts[name] for name in fleet.patched()[1:3]]
    return until(lambda: next(filter(at_rest, flawed), None), "one of them to carry guests")


def assert_nothing_spread(fleet, since):
    patches = fleet.records.read("patches")
    assert not [patch for patch in patches if patch["began"] > since]
    handovers = fleet.feed.find("committed", since=since)
    assert not [line for line in handovers if line["destination"] in fleet.patched()]


def await_sign(fleet, host):
    """Returns when the API first shows trouble on that host, or the job is over."""

    def shows():
        view = fleet.host(host.name)
        guests = fleet.api.items("/v1/vms", f"&host={host.name}&state=unresponsive,lost")
        return guests or not view["reachable"] or view.get("over_fallback")

    until(shows, "the first sign")
    return time.time()


@pytest.mark.parametrize("flaw", ["hangs_guests", "kills_guests", "panics", "breaks_nic"])
@sandboxed
def test_a_flaw_that_spares_the_canary_halts_every_cell_at_its_first_sign(flaw):
    fleet = Fleet(racks=2, hosts_per_rack=6, racks_per_cell=1, **FALLBACK)
    host = spare_the_canary(fleet, flaw)
    fleet.bmc.hurry.set()
    sign = await_sign(fleet, host)
    job = fleet.await_stop()
    time.sleep(WATCH_S)
    assert_nothing_spread(fleet, since=sign + REACTION_S)
    assert job["halted"] and any(name in job["reason"] for name in fleet.patched()[1:3]), job


@sandboxed
def test_a_roll_waits_out_a_switchs_reboot_and_goes_on_by_itself():
    fleet = Fleet(racks=4, hosts_per_rack=2)
    host = spare_the_canary(fleet, None)
    outage = fleet.fault("switch_reboot", host.name)
    sign = await_sign(fleet, host)
    time.sleep(REACTION_S + WATCH_S)
    assert_nothing_spread(fleet, since=sign + REACTION_S)
    assert fleet.api.get(fleet.job_path).get("held")
    outage.end()
    assert fleet.await_stop()["state"] == "completed"


@pytest.mark.parametrize("racks_per_cell", [1, 2])
@sandboxed
def test_a_patch_that_bricks_one_kind_of_hardware_costs_one_host(racks_per_cell):
    kinds = {"gen1": ["r0"], "gen2": ["r1"]}
    fleet = Fleet(
        racks=2, hosts_per_rack=5, racks_per_cell=racks_per_cell, hardware=kinds, guests=1
    )
    fleet.use_firmware("never_returns", hardware="gen2")
    fleet.submit(ROLL | {"soak_s": 1, "max_hosts_down": 6, "patch_deadline_s": 6})
    assert fleet.await_stop()["halted"]
    time.sleep(WATCH_S)
    assert len([host for host in fleet.hosts.values() if not host.powered]) == 1


@sandboxed
def test_a_card_that_comes_back_at_a_fiftieth_of_its_speed_fails_the_canary():
    fleet = Fleet("slows_nic", hosts_per_rack=4, guests=1, link_mbit=400)
    fleet.submit(ROLL | {"soak_s": 1, "patch_deadline_s": 10})
    job = fleet.await_job(lambda job: job["halted"] or len(fleet.patched()) > 1)
    assert job["halted"] and len(fleet.patched()) == 1


@sandboxed
def test_a_rescue_from_bad_firmware_goes_to_the_old_firmware():
    fleet = Fleet(racks=2, hosts_per_rack=4, guests=3)
    fleet.bmc.in_mid_flash = lambda _: time.sleep(1)
    fleet.submit(ROLL | {"soak_s": 1, "max_hosts_down": 1})
    fleet.await_job(lambda job: job["hosts"]["done"] >= 3)
    fleet.must(f"job pause {fleet.job_id}")
    until(lambda: not fleet.moves("&active=true"), "the moves to end")
    bad = max((fleet.hosts[name] for name in fleet.patched()), key=lambda h: len(h.guests()))
    victim, *survivors = (vm for vm, _, _ in bad.guests())
    bad.kill_guest(victim)
    assert survivors and fleet.await_stop()["halted"]
    fleet.must(f"evacuate {bad.name} --urgent")
    assert {fleet.vm(name)["host"] for name in survivors}.isdisjoint(fleet.patched())


@sandboxed
def test_guests_on_their_way_to_a_host_that_fails_are_not_handed_over():
    fleet = Fleet(hosts_per_rack=4, guests=0, memory_mib=512)
    for host in list(fleet.hosts.values())[1:]:
        fleet.create(f"{host.name}-small", host, mib=4, priority=1)
        for number in range(2):
            fleet.create(f"{host.name}-{number}", host, mib=32)
    fleet.submit(ROLL | {"mode": "hybrid", "bandwidth_mbit": 40, "fill": True})
    (canary,) = until(fleet.patched, "the canary")
    fleet.hosts[canary].kill_guest(fleet.feed.wait("finished", destination=canary)["vm"])
    assert fleet.await_stop()["halted"]
    halted = time.time()
    assert len(fleet.feed.find("precopy_started", destination=canary)) > 1
    until(lambda: not fleet.moves("&active=true"), "the moves to end")
    assert_nothing_spread(fleet, since=halted + REACTION_S)


@pytest.mark.parametrize("by_command", [False, True])
@sandboxed
def test_a_retried_host_is_emptied_and_patched_again(by_command):
    fleet = Fleet(hosts_per_rack=4, guests=3, by_command=by_command)
    fleet.submit(ROLL | {"soak_s": 600})
    canary = fleet.hosts[until(fleet.patched, "the canary")[0]]
    until(lambda: len(canary.guests()) > 1 and not fleet.moves("&active=true"), "its guests")
    canary.kill_guest(canary.guests()[0][0])
    assert fleet.await_stop()["halted"]
    fleet.must(f"host retry {canary.name}")
    fleet.must(f"job resume {fleet.job_id}")

    def is_patched_again():
        listed = fleet.host(canary.name)
        assert listed["state"] != "patching" or not listed["vms"]
        return len(fleet.patched()) > 1

    system.wait_until(is_patched_again, "the second flash", 30)
    assert fleet.patched() == [canary.name] * 2
