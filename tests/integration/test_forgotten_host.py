"""A guest on a silent host that an emptied store has never heard of is not lost."""

import queue
import time

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet

pytestmark = pytest.mark.parallel


def check():
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=3, host_memory_mib=128), ["finish"])
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put

    def state():
        vm = api.get("/v1/vms/vm") or {}
        return vm.get("state"), vm.get("host")

    def wait_for(host):
        system.wait_until(lambda: state() == ("running", host), f"the guest to run on {host}")

    def move(host):
        api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": "vm", "destination": host})
        return holds.get(timeout=30)

    fleet.start()
    api.insist("POST", "/v1/vms", {"id": "vm", "host": "r0h0", "memory_mib": 16})
    wait_for("r0h0")
    # The first source keeps a frozen image, and the only host that knew of the next move reboots.
    held_finish = move("r0h1")
    first_cut = fleet.fault("cut", "r0h0")
    held_finish.release()
    wait_for("r0h1")
    system.wait_until(lambda: api.get("/v1/jobs?state=completed")["items"], "the first job to end")
    move("r0h2").release()
    wait_for("r0h2")
    time.sleep(2)
    second_cut = fleet.fault("cut", "r0h2")
    fleet.fault("power_off", "r0h1", disk="empty").end()
    fleet.fault("power_off", "c0", disk="empty").end()
    fleet.fault("crash", "r0h0", disk="empty").end()
    first_cut.end()

    deadline = time.monotonic() + 75
    while time.monotonic() < deadline:
        assert state()[0] != "lost"
        time.sleep(0.2)
    assert api.get("/v1/hosts/r0h2")["state"] == "unreachable"
    second_cut.end()
    wait_for("r0h2")


@pytest.mark.long
def test_a_guest_on_a_forgotten_host_is_not_lost():
    sandbox.run(check)
