"""What the API says of a deleted guest, or of one whose host is wrongly declared dead or unlisted."""

import queue
import signal

import pytest

from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet

pytestmark = pytest.mark.parallel

GUEST = {"id": "vm", "host": "r0h0", "memory_mib": 16}


def two_hosts(*hold_points):
    return Deployment(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=128), hold_points)


def wait_for(api, path, state):
    system.wait_until(lambda: (api.get(path) or {}).get("state") == state, f"{path} to be {state}")


def check_retraction():
    fleet = two_hosts("postcopy")
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put
    fleet.start()
    api.insist("POST", "/v1/vms", GUEST)
    wait_for(api, "/v1/vms/vm", "running")
    api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": "vm"})
    split = holds.get(timeout=30)
    move = f"/v1/migrations/{api.get('/v1/vms/vm')['migration']}"
    wait_for(api, move, "postcopy")

    cut = fleet.fault("cut", "r0h1")
    wait_for(api, "/v1/hosts/r0h1", "unreachable")
    api.insist("POST", "/v1/hosts/r0h1/declare-dead", {})
    wait_for(api, "/v1/vms/vm", "lost")
    wait_for(api, move, "lost")

    cut.end()
    wait_for(api, "/v1/vms/vm", "migrating")
    split.release()
    wait_for(api, move, "completed")
    wait_for(api, "/v1/vms/vm", "running")
    assert api.get("/v1/hosts/r0h1")["state"] == "quarantined"
    system.wait_until(lambda: api.get("/v1/events?vm=vm&state=completed")["items"], "the event")
    events = api.get("/v1/events?vm=vm")["items"]
    assert sum("retracted" in event["message"] for event in events) == 1
    api.insist("POST", "/v1/vms/vm/verify", {})
    system.wait_until(
        lambda: api.get("/v1/vms/vm")["verification"].get("result") == "verified", "its replay"
    )


def test_a_loss_is_retracted_when_the_dead_destination_returns():
    sandbox.run(check_retraction)


def check_deletion():
    fleet = two_hosts("finish")
    api, holds = fleet.api, queue.Queue()
    fleet.holds.on_hold = holds.put
    fleet.start()
    api.insist("POST", "/v1/vms", GUEST)
    wait_for(api, "/v1/vms/vm", "running")
    api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h0"]})
    finish = holds.get(timeout=30)
    cut = fleet.fault("cut", "r0h0")
    finish.release()
    system.wait_until(lambda: api.get("/v1/migrations?state=completed")["items"], "the move")
    api.delete_vm("vm")
    system.wait_until(lambda: api.items("/v1/vms") == [], "the deletion")
    fleet.controllers["c0"].restart()
    cut.end()

    def is_emptied():
        assert not api.items("/v1/vms")
        return (api.get("/v1/hosts/r0h0") or {}).get("safe_to_reboot")

    system.wait_until(is_emptied, "the source to free its image")


def test_a_new_leader_frees_the_image_that_a_deleted_guest_left_on_its_source():
    sandbox.run(check_deletion)


def check_listing():
    fleet = two_hosts()
    api, both = fleet.api, credentials.HOSTS_FILE.read_text()
    credentials.HOSTS_FILE.write_text(both.splitlines()[1])
    fleet.start()
    assert "hosts file" in api.get("/v1/hosts/r0h0")["reason"]
    with pytest.raises(LabError, match="not in service"):
        api.insist("POST", "/v1/vms", GUEST)

    credentials.HOSTS_FILE.write_text(both)
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    wait_for(api, "/v1/hosts/r0h0", "in_service")
    api.insist("POST", "/v1/vms", GUEST)
    wait_for(api, "/v1/vms/vm", "running")


def test_a_host_takes_guests_once_it_is_listed():
    sandbox.run(check_listing)
