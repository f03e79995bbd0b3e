"""Everyday events around a roll or an evacuation, none of which may harm a guest."""

import os
import shutil
import signal
import threading
import time

import pytest

from tests.lab import sandbox, system
from tests.lab.check.figures import peak
from tests.lab.fleet.bmc import PATCH_LEVEL
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import LATE, ROLL, WATCH_S, Fleet


def in_mid_patch(flaw):
    """The fleet, and a host that is back at the new level while its patch command still runs."""
    fleet = Fleet(by_command=True, hosts_per_rack=4, guests=1)
    fleet.use_firmware(flaw, after_s=LATE)
    fleet.submit(ROLL | {"soak_s": 600})
    (name,) = until(fleet.patched, "the first reboot")
    until(lambda: fleet.host(name).get("patch_level") == PATCH_LEVEL, "the host's return")
    return fleet, fleet.hosts[name]


def stays_empty(fleet, host):
    until(lambda: fleet.leader() and fleet.host(host.name)["reachable"], "a leader")
    time.sleep(2 * WATCH_S)
    return not host.guests()


@pytest.mark.parametrize("command_dies", [False, True])
@sandboxed
def test_a_controllers_upgrade_in_mid_patch_lets_no_guest_in(command_dies):
    fleet, host = in_mid_patch("reboots_twice")
    (run,) = fleet.bmc.runs[host.name]
    unit = (system.REPOSITORY / "deploy/systemd/ferry-controller.service").read_text()
    controller = fleet.controllers["c0"]
    controller.process.terminate()
    if command_dies or "\nKillMode=process\n" not in unit:  # as systemd would
        os.killpg(os.getpgid(run), signal.SIGKILL)
    controller.restart()
    assert stays_empty(fleet, host)
    assert command_dies or os.path.exists(f"/proc/{run}/exe")
    fleet.bmc.hurry.set()
    until(host.guests, "the host to be put on trial")
    assert not command_dies or len(fleet.bmc.runs[host.name]) == 2


@sandboxed
def test_a_patch_that_fails_after_a_hiccup_of_the_store_has_failed():
    fleet, host = in_mid_patch("fails")
    pids = fleet.controllers["c0"].pids()
    (etcd,) = (pid for pid in pids if system.program_of(pid) == "etcd")
    system.freeze(etcd)
    time.sleep(5)
    os.kill(etcd, signal.SIGCONT)
    assert stays_empty(fleet, host)
    fleet.bmc.hurry.set()
    assert fleet.await_job(lambda job: job["halted"] or host.guests())["halted"]
    assert not host.guests()


@pytest.mark.parametrize("kind", ["rolling", "evacuate"])
@sandboxed
def test_an_emptied_store_does_not_open_a_host_in_mid_patch(kind):
    fleet, host = in_mid_patch("reboots_twice")
    controller = fleet.controllers["c0"]
    controller.stop_store()
    shutil.rmtree(controller.data_dir)
    controller.data_dir.mkdir()
    controller.boot()
    until(lambda: fleet.api.get("/v1/jobs") == {"items": []}, "a new store")
    until(lambda: all(fleet.host(name)["reachable"] for name in fleet.hosts), "the hosts")
    others = [name for name in fleet.hosts if name != host.name]
    fleet.submit(ROLL if kind == "rolling" else {"kind": kind, "hosts": others, "must_fit": False})
    assert stays_empty(fleet, host)


@sandboxed
def test_a_roll_that_a_backup_brings_back_is_paused():
    fleet = Fleet(hosts_per_rack=4, guests=1)
    controller, backup, go_on = fleet.controllers["c0"], sandbox.ROOT / "backup", threading.Event()
    fleet.bmc.in_mid_flash = lambda _: go_on.wait()
    fleet.submit(ROLL | {"soak_s": 0})
    until(lambda: not all(host.powered for host in fleet.hosts.values()), "the first flash")
    assert controller.ask_store("backup", backup).returncode == 0
    fleet.must(f"job cancel {fleet.job_id}")
    fleet.ends("cancelled")
    go_on.set()
    controller.stop_store()
    assert controller.ask_store("recover", "--from", backup).returncode == 0
    controller.boot()
    fleet.await_job(lambda job: job["state"] != "cancelled")
    time.sleep(2 * WATCH_S)
    assert fleet.api.get(fleet.job_path)["state"] == "paused" and len(fleet.patched()) == 1


@sandboxed
def test_an_evacuation_does_not_refill_a_host_that_has_rebooted():
    fleet = Fleet(racks=2, hosts_per_rack=2, guests=0, memory_mib=512, link_mbit=200)
    fleet.create("small", fleet.a)
    for number in range(8):
        fleet.create(f"vm{number}", fleet.b, mib=16)
    fleet.submit({"kind": "evacuate", "hosts": ["r0"]})
    until(lambda: fleet.host(fleet.a.name)["safe_to_reboot"], "the first host to be safe")
    fleet.bmc.flash(fleet.a)
    fleet.ends()
    assert not fleet.a.guests() and not fleet.b.guests()


@sandboxed
def test_guests_that_hung_beforehand_are_no_hosts_fault():
    fleet = Fleet(racks=2, guests=0)
    for name in fleet.topology.racks["r0"]:
        fleet.create(f"on-{name}", fleet.hosts[name])
        fleet.fault("hang_guest", name)
    request = {"hosts": ["r0"], "destination_selector": "name=r1h0"}
    fleet.submit(ROLL | request | {"canary_hosts": 0, "max_hosts_down": 3})
    deadline = time.monotonic() + 25  # time for each guest to fail to stop
    while time.monotonic() < deadline and len(fleet.moves("&state=aborted")) < 4:
        time.sleep(0.2)
    assert not fleet.api.get(fleet.job_path).get("failures")
    assert fleet.host("r1h0")["state"] == "in_service"


@sandboxed
def test_a_cancelled_jobs_split_guest_can_be_sped_up():
    fleet = Fleet(guests=0)
    fleet.create("vm", fleet.a, mib=64)
    request = {"kind": "evacuate", "hosts": [fleet.a.name], "mode": "postcopy"}
    fleet.submit(request | {"bandwidth_mbit": 1})  # over eight minutes
    until(lambda: fleet.moves("&state=postcopy"), "the handover")
    fleet.must(f"job cancel {fleet.job_id}")
    fleet.must(f"job change {fleet.job_id} --bandwidth-mbit 1000")
    fleet.ends("cancelled")
    assert fleet.vm("vm")["state"] == "running"


@sandboxed
def test_by_default_a_small_fleet_has_one_host_down_at_a_time():
    fleet = Fleet(racks=2, hosts_per_rack=4, racks_per_cell=1, guests=1)
    fleet.bmc.in_mid_flash = lambda _: time.sleep(0.5)
    fleet.submit(ROLL | {"soak_s": 0})
    fleet.ends()
    assert peak((patch["began"], patch["time"]) for patch in fleet.records.read("patches")) == 1
