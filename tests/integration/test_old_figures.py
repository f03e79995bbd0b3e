"""While a destination is silent, nothing shows its last figures as current."""

import json
import queue
import subprocess
import time

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet

pytestmark = pytest.mark.parallel

OUTAGE_S = 6


def cli(*arguments):
    command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, *arguments]
    return " ".join(subprocess.run(command, capture_output=True, text=True).stdout.split())


def check_figures():
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=128), ["postcopy"])
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put
    fleet.start()
    api.insist("POST", "/v1/vms", {"id": "vm", "host": "r0h0", "memory_mib": 64})
    system.wait_until(lambda: api.get("/v1/vms/vm")["state"] == "running", "the guest to run")
    job = api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": "vm"})["id"]
    split = holds.get(timeout=30)
    move = api.get("/v1/vms/vm")["migration"]
    look = lambda: api.get(f"/v1/migrations/{move}")
    system.wait_until(lambda: look()["state"] == "postcopy", "post-copy")

    outage = fleet.fault("switch_reboot", "r0")
    time.sleep(OUTAGE_S)
    during = look()
    assert "blocked_vcpus" not in during, json.dumps(during)
    assert during["figures_age_s"] >= OUTAGE_S and during["stall_at_most_s"] >= OUTAGE_S
    assert api.get(f"/v1/jobs/{job}")["stall_at_most_s"] >= OUTAGE_S
    assert "Blocked vCPUs: unknown" in cli("migration", "show", move)
    assert "old, because r0h1 can't be heard" in cli("migration", "explain", move)

    outage.end()
    system.wait_until(lambda: look()["figures_age_s"] == 0, "fresh figures")
    split.release()
    system.wait_until(lambda: look()["state"] == "completed", "the end")
    assert 0 < look()["stall_s"] == look()["stall_at_most_s"] <= during["stall_at_most_s"] + 10


def test_old_figures_show_their_age_and_how_long_the_guest_may_have_waited():
    sandbox.run(check_figures)
