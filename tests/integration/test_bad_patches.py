"""Patches, canaries and losses that behave as the lab's own patcher never does."""

import threading
import time

import pytest

from tests.lab import sandbox
from tests.lab.fleet.bmc import PATCH_LEVEL
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import ROLL, WATCH_S, WORD, Fleet, script, wait_for

END = sandbox.ROOT / "end"


def patched_by_command(text):
    return Fleet(flags={"patch-command": script("patch", text)}, guests=1)


def reboot(fleet, host):
    seen = lambda: fleet.api.get(f"/v1/hosts/{host.name}") or {}
    old_boot = until(seen, "the host's record")["incarnation"]
    fleet.heal(fleet.fault("power_off", host.name))
    until(lambda: seen().get("incarnation", old_boot) != old_boot, "the new boot to report")


def begin_slow_patch(exit_code=0, word="", **request):
    """Returns the fleet, and a host whose patch command will run until END exists. A run that
    begins later prints `word`."""
    begun = sandbox.ROOT / "begun"
    if_done = f"test ! -e {END} || echo {word}"
    fleet = patched_by_command(f"{if_done}; echo $1 >>{begun}; {wait_for(END)}; exit {exit_code}")
    fleet.submit(ROLL | {"soak_s": 600} | request)
    (name,) = until(lambda: begun.exists() and begun.read_text().split(), "the patch to begin")
    fleet.hosts[name].patch_level_file.write_text(f"{PATCH_LEVEL}\n")
    return fleet, fleet.hosts[name]


def patch_with_two_reboots(exit_code, leader_dies, word=""):
    fleet, host = begin_slow_patch(exit_code, word)
    if leader_dies:
        fleet.heal(fleet.fault("crash", "c0"))
    reboot(fleet, host)
    time.sleep(WATCH_S)
    assert not host.guests()
    reboot(fleet, host)
    END.touch()
    return fleet, host


def check_end_of_patch(fleet, halts):
    job = fleet.await_job(lambda job: job["halted"] or job["canary"]["state"] == "soaking")
    assert job["halted"] == halts and not fleet.api.items("/v1/vms", "&state=lost")


@pytest.mark.parametrize("exit_code, leader_dies", [(0, False), (0, True), (1, False)])
@sandboxed
def test_a_host_gets_no_guest_between_the_reboots_of_one_patch(exit_code, leader_dies):
    fleet, _ = patch_with_two_reboots(exit_code, leader_dies, WORD)
    check_end_of_patch(fleet, halts=bool(exit_code))


@sandboxed
def test_a_repeated_run_that_says_nothing_leaves_its_host_closed_until_an_operator_vouches():
    fleet, host = patch_with_two_reboots(exit_code=0, leader_dies=True)
    fleet.await_job(lambda job: WORD in job.get("reason", ""))
    assert not host.guests()
    path = f"/v1/hosts/{host.name}/patched"
    until(lambda: fleet.api.call("POST", path)[0] == 200, "the run's lock to be seen free")
    check_end_of_patch(fleet, halts=False)


@sandboxed
def test_an_operator_cannot_give_a_host_guests_while_its_patch_command_runs():
    fleet, host = begin_slow_patch(patch_deadline_s=5)
    reboot(fleet, host)
    assert fleet.api.call("POST", f"/v1/hosts/{host.name}/patched")[0] == 409
    assert fleet.await_stop()["halted"]
    assert fleet.api.call("POST", f"/v1/hosts/{host.name}/uncordon")[0] == 409
    fleet.must(f"host retry {host.name}")
    fleet.must(f"job resume {fleet.job_id}")
    time.sleep(WATCH_S)
    assert not host.guests()


@sandboxed
def test_another_job_sends_no_guest_to_a_canary_on_trial():
    fleet = Fleet(hosts_per_rack=4, guests=1)
    fleet.submit(ROLL | {"soak_s": 600, "hosts": [fleet.a.name, fleet.b.name]})
    (canary,) = fleet.await_job(lambda job: job["canary"]["state"] == "soaking")["canary"]["hosts"]
    fleet.must(f"evacuate {fleet.c.name}")
    assert {move["job"] for move in fleet.moves() if move["destination"] == canary} == {
        fleet.job_id
    }


@sandboxed
def test_a_patch_command_that_does_nothing_patches_no_host():
    fleet = patched_by_command("exit 0")
    fleet.submit(ROLL | {"soak_s": 0, "patch_deadline_s": 2})
    job = fleet.await_stop()
    assert job["halted"] and len(job["failures"]) == 1


@pytest.mark.parametrize("damage", [{"guest-program": "/bin/false"}, {"memory-mib": 4}], ids=str)
@sandboxed
def test_a_patch_that_leaves_its_canary_unable_to_run_guests_halts_the_roll(damage):
    fleet = Fleet(hosts_per_rack=4)
    fleet.bmc.in_mid_flash = lambda host: host.flags.update(damage)
    fleet.submit(ROLL | {"soak_s": 1})
    job = fleet.await_job(lambda job: job["halted"] or job["canary"]["state"] == "passed")
    assert job["halted"] and len(fleet.patched()) == 1


@pytest.mark.parametrize("why", ["cordoned", "unsuitable"])
@sandboxed
def test_an_empty_host_that_can_take_no_guest_proves_no_patch(why):
    fleet = Fleet("kills_guests", hosts_per_rack=4, guests=0)
    for host in fleet.hosts.values():
        if host is not fleet.c:
            only = {"host_selector": "disk=hdd"} if why == "unsuitable" else {}
            fleet.create(host.name, host, **only)
    if why == "cordoned":
        fleet.must(f"host cordon {fleet.c.name}")
    fleet.submit(ROLL | {"soak_s": 600})
    job = fleet.await_job(lambda job: job["halted"] or job["canary"]["state"] == "soaking")
    assert job["halted"] or job["canary"]["hosts"] != [fleet.c.name]
    assert fleet.await_stop()["halted"] and len(set(fleet.patched()) - {fleet.c.name}) == 1


@sandboxed
def test_no_host_escapes_its_health_command_through_a_cancelled_roll():
    fleet = Fleet(flags={"health-command": "false"}, guests=1)

    def cancel_in_mid_patch(_):
        fleet.must(f"job cancel {fleet.job_id}")
        fleet.ends("cancelled")

    fleet.bmc.in_mid_flash = cancel_in_mid_patch
    fleet.submit(ROLL | {"soak_s": 0})
    (name,) = until(fleet.patched, "the patch")
    host = lambda: fleet.api.get(f"/v1/hosts/{name}")
    until(lambda: host().get("patch_level") == PATCH_LEVEL and host()["reachable"], "its return")
    assert host()["state"] != "in_service"

    fleet.bmc.in_mid_flash = lambda _: None
    fleet.submit(ROLL | {"hosts": [name], "soak_s": 0})
    assert "health command failed" in fleet.await_stop().get("reason", "")


@sandboxed
def test_a_loss_in_a_cell_that_has_finished_halts_the_others():
    fleet = Fleet(racks=2, racks_per_cell=1, hosts_per_rack=2, guests=1)
    go_on = threading.Event()
    fleet.bmc.in_mid_flash = lambda host: host.place.rack == "r1" and go_on.wait()
    fleet.submit(ROLL | {"soak_s": 0, "max_hosts_down": 4})
    is_patched = lambda host: fleet.api.get(f"/v1/hosts/{host.name}")["patched"]
    until(lambda: is_patched(fleet.a) and is_patched(fleet.b), "the first cell to finish")
    assert fleet.a.kill_guest() + fleet.b.kill_guest()
    assert "was lost on it" in fleet.await_stop()["reason"]
    until(lambda: len(fleet.api.items("/v1/vms", "&state=lost")) == 2, "both losses")
    go_on.set()
    fleet.must(f"host uncordon {fleet.a.name} {fleet.b.name}")
    fleet.must(f"job resume {fleet.job_id}")
    fleet.ends("failed")
    assert sorted(fleet.patched()) == sorted(fleet.hosts)


@sandboxed
def test_a_guest_that_was_wrongly_presumed_lost_still_counts_when_it_dies():
    fleet = Fleet(flags={"presume-lost-after-s": 3}, guests=0)
    fleet.create("vm", fleet.a)
    state = lambda: fleet.api.get("/v1/vms/vm")["state"]
    cut = fleet.fault("cut", fleet.a.name)
    until(lambda: state() == "presumed_lost", "the guest to be missed")
    fleet.submit(ROLL | {"not_before": time.time() + 3600, "must_fit": False})
    cut.end()
    until(lambda: state() == "running", "its return")
    fleet.a.kill_guest()
    until(lambda: state() == "lost", "its loss")
    job = fleet.await_job(bool)
    assert job["vms"]["lost"] == 1
    assert not job["halted"], "the roll had touched neither the guest nor its host"
