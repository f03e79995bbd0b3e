"""This release beside the one before it, in mid-job, as the deployment guide promises."""

import base64
import itertools
import os
import queue
import time

import pytest

from tests.bugs import fleet as scenes
from tests.lab import sandbox, system
from tests.lab.background import BackgroundWork
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs import previous_release, rolling
from tests.integration.rigs.agents import Agents, sandboxed, until
from tests.integration.rigs.programs import BIN
from tests.integration.rigs.store_cluster import encoded

pytestmark = pytest.mark.parallel

OLD = previous_release.PROGRAMS
SAY_WORD = f"echo '{rolling.WORD}'"


def replace(machine, programs):
    """As a package's upgrade does it: SIGTERM, and a start of the other program."""
    old, machine.process = machine.process, None
    old.terminate()
    old.wait()
    os.environ["FERRY_BIN"] = str(programs)
    machine.start()


def fleet_in_mid_job(programs):
    """Its one guest stays split until the destination's agent is replaced."""
    os.environ["FERRY_BIN"] = str(programs)
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=128), ["postcopy"])
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put
    fleet.start()
    api.insist("POST", "/v1/vms", {"id": "db", "host": "r0h0", "memory_mib": 64})
    system.wait_until(lambda: api.get("/v1/vms/db")["state"] == "running", "the guest to run")
    api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h0"], "mode": "postcopy"})
    holds.get(timeout=30)
    fleet.holds.on_hold = lambda hold: hold.release()
    return fleet


def check_mixed_fleet():
    fleet = fleet_in_mid_job(OLD)
    first, second = fleet.hosts.values()
    controller = fleet.controllers["c0"]
    generations = itertools.count(2)

    def arrives_on(host):
        is_idle = lambda: (fleet.api.get("/v1/jobs?state=running") or {}).get("items") == []
        system.wait_until(is_idle, "the job to end")
        assert fleet.api.insist("GET", "/v1/vms/db", None)["host"] == host.name
        assert host.verify("db", next(generations))["ok"]

    def goes_there_and_back():
        for host, mode in ((first, "hybrid"), (second, "postcopy")):
            job = {"kind": "migrate", "vm": "db", "destination": host.name, "mode": mode}
            is_open = lambda: (fleet.api.get(f"/v1/hosts/{host.name}") or {}).get("state")
            system.wait_until(lambda: is_open() == "in_service", f"{host.name} to take guests")
            fleet.api.insist("POST", "/v1/jobs", job)
            arrives_on(host)

    replace(second, BIN)  # a new agent takes over half of an old one's split guest
    arrives_on(second)
    fleet.api.insist("POST", f"/v1/hosts/{first.name}/uncordon", {})
    goes_there_and_back()
    replace(controller, BIN)  # a new leader reads an old one's store, and leads both kinds of agent
    goes_there_and_back()
    for machine in (second, controller):
        replace(machine, OLD)
    goes_there_and_back()


@previous_release.needed
def test_a_fleet_is_upgraded_in_mid_job_and_taken_back():
    sandbox.run(check_mixed_fleet)


def check_mixed_roll():
    runs, end = sandbox.ROOT / "runs", sandbox.ROOT / "end"
    first_fails = f"test $(wc -l <{runs}) != 1 || exit 1"
    patch = f"echo $1 $FERRY_JOB >>{runs}; {first_fails}; {rolling.wait_for(end)}; {SAY_WORD}"
    os.environ["FERRY_BIN"] = str(OLD)
    fleet = rolling.Fleet(flags={"patch-command": rolling.script("patch", patch)}, guests=1)
    controller, cordoned = fleet.controllers["c0"], fleet.c.name

    def lead_with(programs):
        replace(controller, programs)
        is_heard = lambda host: (fleet.api.get(f"/v1/hosts/{host}") or {}).get("reachable")
        until(lambda: all(map(is_heard, fleet.hosts)), "the new leader to hear its hosts")

    fleet.api.insist("POST", f"/v1/hosts/{cordoned}/cordon", {"reason": "a fan"})
    fleet.submit({"kind": "rolling", "hosts": ["all"], "soak_s": 0, "max_hosts_down": 1})
    failed = fleet.await_stop()["failures"][0]["host"]
    for programs in (BIN, OLD, BIN):
        lead_with(programs)
        assert fleet.host(failed)["state"] == fleet.host(cordoned)["state"] == "cordoned"
        assert fleet.await_job(bool)["halted"]

    fleet.api.insist("POST", f"/v1/hosts/{failed}/retry", {})
    fleet.api.insist("POST", fleet.job_path + "/resume", {})
    later_runs = lambda: runs.read_text().splitlines()[1:]
    until(lambda: f"{failed} {fleet.job_id}" in later_runs(), "the second attempt")
    lead_with(OLD)
    assert fleet.host(failed)["state"] == "patching"
    end.touch()
    fleet.ends("completed")
    assert fleet.host(failed)["state"] == "in_service"
    assert fleet.host(cordoned)["reason"] == "a fan" and fleet.host(cordoned)["vms"] == 0


@previous_release.needed
def test_leaders_of_both_releases_take_turns_in_a_roll_and_open_no_closed_host():
    sandbox.run(check_mixed_roll)


def check_upgrade_in_mid_roll():
    runs, end = sandbox.ROOT / "runs", sandbox.ROOT / "end"
    patch = f"echo $1 >>{runs}; test $(wc -l <{runs}) = 1 || {rolling.wait_for(end)}; {SAY_WORD}"
    os.environ["FERRY_BIN"] = str(OLD)
    fleet = rolling.Fleet(flags={"patch-command": rolling.script("patch", patch)}, guests=1)
    controller = fleet.controllers["c0"]
    guests = lambda: {vm["uid"]: (vm["state"], vm["labels"]) for vm in fleet.api.items("/v1/vms")}
    for vm in fleet.api.items("/v1/vms"):
        fleet.api.insist("POST", f"/v1/vms/{vm['uid']}/labels", {"set": ["tier=prod"]})
    before = guests()
    fleet.submit({"kind": "rolling", "hosts": ["all"], "soak_s": 0, "max_hosts_down": 1})
    until(lambda: runs.exists() and len(runs.read_text().split()) == 2, "the second patch")
    first = runs.read_text().split()[0]

    for machine in (*fleet.hosts.values(), controller):
        replace(machine, BIN)
    controller.stop_store()
    controller.boot()
    end.touch()
    fleet.ends("completed")
    patched = runs.read_text().split()
    assert set(patched) == set(fleet.hosts) and patched.count(first) == 1
    assert all(fleet.host(name)["state"] == "in_service" for name in fleet.hosts)
    assert before and guests() == before


@previous_release.needed
def test_every_program_is_upgraded_while_a_host_is_patched():
    sandbox.run(check_upgrade_in_mid_roll)


@sandboxed
def test_an_agent_leaves_alone_the_guests_of_a_version_with_other_formats():
    bed = Agents(hold=["postcopy"])
    move = bed.move(bed.boot(16))
    bed.reach("postcopy")
    for host in (bed.a, bed.b):
        start_again = host.crash()
        ours = (host.run_dir / "format").read_text()
        (host.run_dir / "format").write_text("2\n")  # as 0.2 leaves it
        assert host.spawn(host.command(), host.folder / "refusal").wait(timeout=120) != 0
        assert "put that version back" in (host.folder / "refusal").read_text()
        (host.run_dir / "format").write_text(ours)
        start_again()
        system.wait_until(host.ask, "the agent to be back", 120)
    bed.release()
    move.completes()


@previous_release.needed
@sandboxed
def test_a_limit_on_a_racks_hosts_is_accepted_and_kept_beside_the_last_release():
    fails_beside_another = f"flock -n {sandbox.ROOT / 'lock'} sleep 0.3 && {SAY_WORD}"
    flags = {"patch-command": rolling.script("patch", fails_beside_another)}
    fleet = rolling.Fleet(flags=flags, guests=0, controllers=3)
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    roll |= {"max_hosts_down": len(fleet.hosts)}
    fleet.submit(roll | {"max_hosts_down_per_rack": 1, "not_before": time.time() + 3600})

    change = fleet.job_path + "/change"
    *first, last = fleet.controllers.values()
    for controller in first:
        replace(controller, OLD)

    def answer_of(controller, path, body):
        fleet.api._preferred = controller
        status, answer = fleet.api.call("POST", path, body)
        return status not in (None, 503) and (status, answer)

    # Each release takes the other's heartbeat for one that has these features.
    for controller in (first[0], last):
        limit = {"max_hosts_down_per_rack": 1}
        assert until(lambda: answer_of(controller, change, limit), "an answer")[0] == 200
        start = {"id": "db", "uid": "g0", "memory_mib": 16}
        status, answer = until(lambda: answer_of(controller, "/v1/vms", start), "an answer")
        assert status >= 400 and "every controller" not in answer["error"], answer

    replace(last, OLD)
    fleet.api.insist("POST", change, {"not_before": 0})
    fleet.ends("completed")


@sandboxed
def test_a_request_is_refused_while_any_controller_lacks_its_feature():
    fleet = scenes.Fleet(racks=1, flags={"patch-command": "true"})
    fleet.start()
    stands_aside = b"\xf0\x1f\x01"  # a Heartbeat that says nothing else
    key, value = encoded("ferry/election/controllers/c9"), base64.b64encode(stands_aside).decode()
    beats = BackgroundWork()
    beats.every(0.1, lambda: fleet.etcd("kv/put", key=key, value=value))

    def is_refused(path, body):
        status, answer = fleet.call("POST", path, body)
        return status == 409 and "c9 is too old for it" in answer["error"]

    start = {"id": "db", "uid": "g0", "memory_mib": 16}
    until(lambda: is_refused("/v1/vms", start), "a refusal of uid")
    roll = {"kind": "rolling", "hosts": ["all"], "dry_run": True}
    until(lambda: is_refused("/v1/jobs", roll), "a refusal of a roll with no level")
    assert not fleet.get("vms")["items"]
