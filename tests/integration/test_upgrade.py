"""An upgrade from the previous release, in mid-job, is refused clearly and harms no guest."""

import os
import queue
import subprocess

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs import previous_release
from tests.integration.rigs.programs import BIN, ROOT

pytestmark = [
    pytest.mark.parallel,
    pytest.mark.skipif(
        not (previous_release.PROGRAMS / "ferry-agent").exists(),
        reason="the previous release is not built: python3 -m tests.integration.rigs.previous_release",
    ),
]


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
    script = ["sh", ROOT / "deploy/package/preinst", "upgrade", "0.1.0"]
    return subprocess.run(script, env=os.environ | {"DPKG_ROOT": root}).returncode == 0


def check_upgrade():
    os.environ["FERRY_BIN"] = str(previous_release.PROGRAMS)
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=128), ["postcopy"])
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put
    source, destination = fleet.hosts.values()
    controller = fleet.controllers["c0"]
    fleet.start()
    api.insist("POST", "/v1/vms", {"id": "db", "host": source.name, "memory_mib": 64})
    system.wait_until(lambda: api.get("/v1/vms/db")["state"] == "running", "the guest to run")
    api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": [source.name]})
    holds.get(timeout=30)
    fleet.holds.on_hold = lambda hold: hold.release()

    replace(controller, BIN)
    refusal = lambda: "speaks version 1 of the link" in controller.log_path.read_text()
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


def test_an_upgrade_in_mid_job_is_refused_and_harms_no_guest():
    sandbox.run(check_upgrade)
