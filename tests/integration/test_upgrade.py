"""This release beside the one before it, in mid-job, as the deployment guide promises."""

import itertools
import os
import queue
import subprocess

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs import previous_release
from tests.integration.rigs.programs import BIN, ROOT

pytestmark = pytest.mark.parallel

IS_FIRST_OF_ITS_KIND = previous_release.VERSION == "0.2.0"
needs_previous_release = pytest.mark.skipif(
    not (previous_release.PROGRAMS / "ferry-agent").exists(),
    reason="the previous release is not built: python3 -m tests.integration.rigs.previous_release",
)


def replace(machine, programs):
    """As a package's upgrade does it: SIGTERM, and a start of the other program."""
    old, machine.process = machine.process, None
    old.terminate()
    old.wait()
    os.environ["FERRY_BIN"] = str(programs)
    machine.start()


def package_allows_upgrade(host):
    root = host.folder / "root"
    (root / "run").mkdir(parents=True, exist_ok=True)
    (root / "run/ferry").unlink(missing_ok=True)
    (root / "run/ferry").symlink_to(host.run_dir)
    script = ["sh", ROOT / "deploy/package/preinst", "upgrade", "0.2.0"]
    return subprocess.run(script, env=os.environ | {"DPKG_ROOT": root}).returncode == 0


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


def check_mixed_fleet(old):
    fleet = fleet_in_mid_job(old)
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
        replace(machine, old)
    goes_there_and_back()


def test_a_fleet_is_upgraded_in_mid_job_and_taken_back():
    """0.3 has no older release to run with, so it rehearses this with itself."""
    old = BIN if IS_FIRST_OF_ITS_KIND else previous_release.PROGRAMS
    if not (old / "ferry-agent").exists():
        pytest.skip(needs_previous_release.kwargs["reason"])
    sandbox.run(lambda: check_mixed_fleet(old))


def check_refusal():
    fleet = fleet_in_mid_job(previous_release.PROGRAMS)
    api, controller = fleet.api, fleet.controllers["c0"]
    source, destination = fleet.hosts.values()

    replace(controller, BIN)
    refusal = lambda: "speaks version 2 of the link" in controller.log_path.read_text()
    system.wait_until(refusal, "the controller to refuse the old agents")
    for host in (source, destination):
        assert not package_allows_upgrade(host)
        replace(host, BIN)
        assert host.process.wait(timeout=10) != 0
        assert "put that version back" in host.log_path.read_text()
    for host in (source, destination):
        replace(host, previous_release.PROGRAMS)
    fleet.feed.wait("ended", role="source", result="completed")
    assert destination.verify("db", 2)["ok"]

    system.wait_until(lambda: package_allows_upgrade(source), "the source to be empty")
    replace(source, BIN)
    is_heard = lambda: (api.get(f"/v1/hosts/{source.name}") or {}).get("reachable")
    system.wait_until(is_heard, "the upgraded host to report")


@needs_previous_release
@pytest.mark.skipif(not IS_FIRST_OF_ITS_KIND, reason="the previous release runs with this one")
def test_an_upgrade_from_0_2_is_refused_and_harms_no_guest():
    sandbox.run(check_refusal)
