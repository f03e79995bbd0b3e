"""Long lists in a fleet with so many cells that each page begins with samples (cells/pages.h)."""

import subprocess

import pytest

from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.programs import wait_until

CELLS = "abcde"
HOSTS_IN_CELL, GUESTS_IN_CELL = 30, 120
LIMIT = 70
FAR_FUTURE = 4_000_000_000


def pages(api, path, key, name):
    found, after = [], ""
    while True:
        page = api.get(f"{path}limit={LIMIT}{after}")
        found.append([item[name] for item in page[key]])
        if "next" not in page:
            return found
        after = f"&after={page['next']}"


def in_pages(names):
    names = sorted(names)
    return [names[first : first + LIMIT] for first in range(0, len(names), LIMIT)]


@pytest.mark.parallel
def test_pages_are_full_and_leave_nothing_out(tmp_path):
    hosts = {f"{c}h{n}": (f"{c}r{n // 20}", c) for c in CELLS for n in range(HOSTS_IN_CELL)}
    guests = {f"{c}vm{n}": f"{c}h{n % HOSTS_IN_CELL}" for c in CELLS for n in range(GUESTS_IN_CELL)}
    with ControlPlane(tmp_path, hosts, replicas=1) as plane:
        for cell in CELLS:
            plane.spawn(
                *(cell, "ferry-hollow-hosts", "--cell", cell, "--hosts", HOSTS_IN_CELL),
                *("--guests", GUESTS_IN_CELL, "--certificates", tmp_path / "hosts"),
                *("--controllers", plane.fleet_ports),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
            )
        api = plane.client()
        wait_until(lambda: api.get("/v1/status")["vms"]["total"] == len(guests), "all are known")

        assert pages(api, "/v1/hosts?", "items", "id") == in_pages(hosts)
        assert pages(api, "/v1/vms?", "items", "id") == in_pages(guests)

        racks = [f"{cell}r0" for cell in CELLS[1:]]
        request = {"kind": "evacuate", "hosts": racks, "not_before": FAR_FUTURE, "must_fit": False}
        job = api.insist("POST", "/v1/jobs", request, {"Idempotency-Key": "pages"})["id"]
        waiting = in_pages(vm for vm, host in guests.items() if hosts[host][0] in racks)
        count = sum(map(len, waiting))
        wait_until(lambda: api.get(f"/v1/jobs/{job}")["vms"]["waiting"] == count, "all wait")
        assert pages(api, f"/v1/jobs/{job}?", "waiting", "vm") == waiting
