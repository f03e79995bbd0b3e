"""`ferry doctor`'s path test, the inventory, and fully qualified names, on running fleets."""

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.cli_fleet import answer, create, on_fleet
from tests.integration.rigs.programs import ferry, wait_until
from tests.integration.rigs.small_fleet import create_guests, verify

pytestmark = pytest.mark.parallel


@on_fleet()
def test_the_doctor_tells_a_black_hole_from_a_closed_port(fleet):
    host = fleet.hosts["r0h0"]
    config = sandbox.ROOT / "agent.toml"
    keys = credentials.tls_dir("hosts", host.name)
    config.write_text(
        f'tls-dir = "{keys}"\nlisten = "{host.lane_address}"\ncell = "{host.place.cell}"'
    )

    def peers(*flags):
        with system.inside(host.name):
            findings = answer("doctor", "--agent-config", config, *flags, code=None)
        return [(one["result"], one["detail"]) for one in findings if one["check"] == "peer"]

    assert [result for result, _ in peers()] == ["ok", "ok"]
    for way in ("in", "out"):
        hole = fleet.fault("black_hole", "r1h0", mtu=1400, one_way=way)
        ((result, detail),) = peers("--peer", "r1h0")
        assert result == "failed" and "full-sized ones vanish" in detail
        hole.end()
    fleet.fault("crash", "r1h1")
    ((result, detail),) = peers("--peer", fleet.hosts["r1h1"].lane_address)
    assert result == "failed" and "firewall" in detail


@on_fleet()
def test_the_inventory_is_a_file_for_plan(_):
    create("db", "r0h0")
    create("web", "r1h1")
    inventory = sandbox.ROOT / "inventory.json"
    inventory.write_text(ferry("inventory", "--host-link-mbit", 1000, "--patch-s", 60).stdout)
    forecast = answer("plan", inventory)
    assert (forecast["hosts"], forecast["guests"], forecast["fits"]) == (4, 2, True)


def test_fully_qualified_host_names_work(tmp_path):
    hosts = ["h1.r1.example.com", "h2.r1.example.com"]
    places = dict.fromkeys(hosts, ("r1.example.com", "east"))
    with ControlPlane(tmp_path, places) as plane:
        for host in hosts:
            plane.start_agent(host)
        api = plane.client()
        wait_until(lambda: api.get("/v1/status")["hosts"].get("in_service") == 2, "both report")
        (guest,) = create_guests(api, hosts[:1], 1)
        api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": hosts[:1]})
        wait_until(lambda: api.get(f"/v1/hosts/{hosts[0]}")["safe_to_reboot"], "it is empty")
        assert api.get(f"/v1/vms/{guest}")["host"] == hosts[1]
        verify(api, guest)
