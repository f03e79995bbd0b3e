"""The API of real controllers, each answer checked against docs/reference/openapi.yaml."""

import json
import signal
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.rigs.control_plane import API_PORT, FLEET_PORT
from tests.integration.rigs.programs import ferry, wait_until
from tests.integration.rigs.small_fleet import (
    GUEST_MIB,
    HOSTS,
    OPERATIONS,
    CheckedClient,
    create_guests,
    small_fleet,
    verify,
)

pytestmark = pytest.mark.xdist_group("api")  # they share one fleet, in this order

NEEDS_A_SLOW_MOVE = "POST", "/v1/migrations/{id}/abort"  # test_rolls.py has it
NEEDS_A_REAL_VM = ("GET", "/v1/vms/{id}/console")  # test_linux_fleet.py has one
# tests/bugs/orchestrator_is_not_asked.py holds these to the same schemas.
NEED_AN_ORCHESTRATOR = {("POST", "/v1/vms/{id}/release")} | {
    ("POST", "/v1/migrations/{id}/" + answer) for answer in ("offer", "approve", "refuse")
}
EVACUATE = {"kind": "evacuate", "hosts": ["a0"]}
VM = {"id": "new", "memory_mib": GUEST_MIB}


@pytest.fixture(scope="module")
def plane():
    with small_fleet() as plane:
        create_guests(plane.client(), ["a0h0", "a0h1", "b0h0", "b0h1"], each=2)
        yield plane


@pytest.fixture
def api(plane):
    return plane.client(kind=CheckedClient)


def everything(api):
    return [api.items(f"/v1/{kind}") for kind in ("hosts", "vms", "migrations", "jobs")]


def test_every_controller_gives_the_same_pages(plane):
    for name in plane.addresses:
        api = plane.client(name, "read-only", CheckedClient)
        assert [host["id"] for host in api.items("/v1/hosts", "limit=3")] == HOSTS
        assert [host["id"] for host in api.items("/v1/hosts", "rack=b1")] == ["b1h0", "b1h1"]
        assert len(api.items("/v1/vms", "limit=1&cell=b&state=running,lost")) == 4
        assert api.get("/v1/status")["vms"] == {"total": 8, "running": 8}
        assert api.get("/v1/keys")["items"][0]["name"] == f"controller:{name}"


def test_labels_are_set_replaced_and_removed(api):
    path = f"/v1/vms/{api.items('/v1/vms')[0]['id']}/labels"
    assert api.insist("POST", path, {"set": ["b=1", "a=1"]})["labels"] == ["a=1", "b=1"]
    assert api.insist("POST", path, {"set": ["b=2"], "remove": ["a"]})["labels"] == ["b=2"]
    assert api.call("POST", path, {"set": ["name=x"]})[0] == 400
    assert not api.insist("POST", path, {"remove": ["b", "c"]}).get("labels")


@pytest.mark.parametrize(
    "method, path, body, status, mention",
    [
        ("GET", "/v1/nothing", None, 404, "/v1/nothing"),
        ("PUT", "/v1/jobs", EVACUATE, 405, "GET, POST"),
        ("GET", "/v1/hosts?limit=0", None, 400, "limit"),
        ("GET", "/v1/hosts?state=asleep", None, 400, "in_service"),
        ("GET", "/v1/hosts?colour=red", None, 400, "colour"),
        ("GET", "/v1/hosts?cell=z", None, 404, "z"),
        ("GET", "/v1/hosts/%ff", None, 400, "URL"),
        ("GET", "/v1/events?after=yesterday", None, 400, "after"),
        ("GET", "/v1/migrations/m9", None, 404, "m9"),
        ("POST", "/v1/hosts/z9/cordon", None, 404, "z9"),
        ("POST", "/v1/hosts/a0h0/declare-dead", {"incarnation": "x"}, 400, "incarnation"),
        ("POST", "/v1/hosts/a0h0/declare-dead", {"incarnation": "1"}, 409, "a0h0"),
        ("POST", "/v1/hosts/a0h0/patched", None, 409, "a0h0"),
        ("DELETE", "/v1/vms/ghost", None, 404, "ghost"),
        ("POST", "/v1/vms", VM | {"id": "../etc"}, 400, "id"),
        ("POST", "/v1/vms", VM | {"memory_mib": -1}, 400, "memory_mib"),
        ("POST", "/v1/vms", VM | {"memory_mib": 100_000}, 422, ""),
        ("POST", "/v1/vms", VM | {"workload": "zipf"}, 400, "workload"),
        ("POST", "/v1/vms", VM | {"host": "z9"}, 422, "z9"),
        ("POST", "/v1/vms", VM | {"id": "vm-a0h0-0", "host": "b1h0"}, 409, "cell a"),
        ("POST", "/v1/jobs", b"{", 400, "JSON"),
        ("POST", "/v1/jobs", b"[" * 10_000, 400, "JSON"),
        ("POST", "/v1/jobs", b" " * 1_000_000, 413, "bytes"),
        ("POST", "/v1/jobs", {"hosts": ["a0"]}, 400, "kind"),
        ("POST", "/v1/jobs", EVACUATE | {"hosts": "a0"}, 400, "list"),
        ("POST", "/v1/jobs", EVACUATE | {"max_inflight": 1}, 400, "max_inflight"),
        ("POST", "/v1/jobs", EVACUATE | {"max_in_flight": 0}, 400, "at least 1"),
        ("POST", "/v1/jobs", EVACUATE | {"hosts": ["a0", "b0", "z9"]}, 422, "z9"),
        ("POST", "/v1/jobs", {"kind": "migrate", "vm": "ghost"}, 422, "ghost"),
        ("POST", "/v1/jobs/j-0/cancel", None, 404, "j-0"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_a_bad_request_is_explained_and_changes_nothing(api, method, path, body, status, mention):
    before = everything(api)
    wait_until(lambda: api.call(method, path, body)[0] != 503, "the cells have leaders")
    answered, answer = api.call(method, path, body)
    assert answered == status and mention in answer["error"], answer
    assert everything(api) == before


def test_no_route_takes_a_value_that_means_nothing(api):
    nonsense = {
        "integer": [-(2**40), 2**64, 1.5, "1", None],
        "number": [-1, 1e300, "2099-02-30", None],
        "boolean": [1, "true", None],
        "string": [True, ["a"], None, ""],
        "array": ["a", [1], None, [""]],
        "object": ["a", [], None],
    }
    restrict_nothing = [{"reason": ""}, {"anti_affinity": ""}]
    sound = {
        "/v1/jobs": [EVACUATE | {"kind": "rolling"}, {"kind": "migrate", "vm": "vm-a0h0-0"}],
        "/v1/vms": [VM],
        "/v1/enrolments": [{"hosts": ["a0h0"]}],
    }
    before, taken, tried = everything(api), [], 0
    for (method, route), operation in OPERATIONS.items():
        path = route.replace("{id}", "vm-a0h0-0" if "/vms/" in route else "a0h0")
        if route.startswith("/v1/") and api.call(method, path + "?dry_run=true")[0] != 400:
            taken.append((method, path, "?dry_run"))
        if method == "GET":
            continue
        content = operation.get("requestBody", {}).get("content", {}).get("application/json", {})
        mistakes = [{"colour": "red"}] + [
            {key: value}
            for key, schema in content.get("schema", {}).get("properties", {}).items()
            for value in nonsense[schema.get("type", "string")]
        ]
        for mistake in (one for one in mistakes if one not in restrict_nothing):
            for body in sound.get(route, [{}]):
                tried += 1
                if (status := api.call(method, path, body | mistake)[0]) != 400:
                    taken.append((path, mistake, status))
    assert not taken and tried > 300, str(taken)
    assert everything(api) == before


def test_tokens(plane, api):
    before = everything(api)
    stranger, reader = plane.client(role=None), plane.client(role="read-only")
    for method, path in OPERATIONS:
        path = path.replace("{id}", "a0h0")
        is_open = path in ("/healthz", "/readyz")
        assert (stranger.call(method, path)[0] == 401) != is_open
        if method != "GET":
            assert reader.call(method, path, EVACUATE if path == "/v1/jobs" else None)[0] == 403
    assert stranger.call("GET", "/v1/vms", None, {"Authorization": "Bearer guess"})[0] == 401
    assert len(reader.insist("POST", "/v1/jobs", EVACUATE | {"dry_run": True})["moves"]) == 4
    assert reader.call("POST", "/v1/jobs", EVACUATE | {"dry_run": True, "hots": []})[0] == 400
    assert everything(api) == before


def test_sighup_brings_new_tokens_and_certificates(plane, api):
    def certificate():
        return ssl.get_server_certificate((plane.addresses["c0"], API_PORT))

    api.get("/v1/status")
    connection, old = api.connection.sock, certificate()
    with (plane.folder / "tokens").open("a") as tokens:
        tokens.write("viewer bob 0123456789abcdef\n")
    ferry("init", plane.folder, "--renew", "--controller", f"c0={plane.addresses['c0']}")
    plane.signal("c0", signal.SIGHUP)
    bob = {"Authorization": "Bearer 0123456789abcdef"}
    wait_until(lambda: api.call("GET", "/v1/status", None, bob)[0] == 200, "bob is let in")
    assert certificate() != old and api.connection.sock is connection
    # The hosts of c0's cell may connect again, and the next test begins with a fleet at rest.
    wait_until(lambda: '"reloaded"' in (plane.folder / "c0.log").read_text(), "c0 has reloaded")
    is_calm = lambda: not any("reason" in host for host in api.items("/v1/hosts"))
    wait_until(lambda: is_calm() and not time.sleep(0.5) and is_calm(), "every host is back")


def test_a_host_speaks_only_for_itself(plane, api):
    def field(number, content):
        return bytes([number << 3 | 2, len(content)]) + content

    hello = field(1, b"\x08\x03" + field(2, b"a"))  # the link's version, and the cell
    report = field(2, field(1, b"a0h0") + field(3, b"a"))
    refusals = 'ferry_controller_refusals_total{reason="identity"}'
    before = plane.metric("c0", refusals), everything(api)
    tls = plane.store.identity("hosts/h0")
    raw = socket.create_connection((plane.addresses["c0"], FLEET_PORT), timeout=10)
    with tls.wrap_socket(raw, server_hostname="localhost") as link:
        link.sendall(b"".join(struct.pack(">I", len(frame)) + frame for frame in (hello, report)))
        wait_until(lambda: plane.metric("c0", refusals) == before[0] + 1, "it is refused")
    assert everything(api) == before[1]


def test_idle_connections_lock_nobody_out(plane):
    address = plane.addresses["c1"]
    for port in API_PORT, FLEET_PORT:
        idle = [socket.create_connection((address, port)) for _ in range(1500)]
        assert plane.client("c1").get("/v1/status")["hosts"]["in_service"] == len(HOSTS)
        for connection in idle:
            connection.close()


def test_one_name_is_one_guest_however_requests_race(plane, api):
    def create(controller, host):
        return plane.client(controller).call("POST", "/v1/vms", VM | {"id": name, "host": host})[0]

    for name in (f"contested-{number}" for number in range(5)):
        with ThreadPoolExecutor() as pool:
            statuses = list(pool.map(create, ["c1", "c2"], ["a1h0", "b1h0"]))
        assert statuses.count(201) <= 1
        found = [vm for vm in api.items("/v1/vms") if vm["id"] == name]
        assert len(found) <= 1
        if found:
            wait_until(lambda: api.get(f"/v1/vms/{name}")["state"] == "running", "it runs")
            api.insist("DELETE", "/v1/vms/" + api.get(f"/v1/vms/{name}")["uid"])
            wait_until(lambda: api.call("GET", f"/v1/vms/{name}")[0] == 404, "it is gone")


def test_a_job_over_two_cells(plane, api):
    request = {"kind": "evacuate", "hosts": ["a0", "b0"], "max_in_flight": 1}
    stream = plane.client("c2").open("GET", "/v1/events?follow=true&kind=migration")

    def submit(controller):
        client = plane.client(controller, kind=CheckedClient)
        return client.insist("POST", "/v1/jobs", request, {"Idempotency-Key": "tonight"})

    with ThreadPoolExecutor() as pool:
        jobs = list(pool.map(submit, plane.addresses))
    assert [job["id"] for job in jobs] == [job["id"] for job in api.items("/v1/jobs")] * 3
    other = {"kind": "evacuate", "hosts": ["b1"]}
    assert api.call("POST", "/v1/jobs", other, {"Idempotency-Key": "tonight"})[0] == 409

    job = api.wait_for_job(jobs[0])
    assert job["vms"]["moved"] == job["vms"]["total"] == 8 and job["cells"] == ["a", "b"]
    moves = sorted(api.items("/v1/migrations"), key=lambda move: move["started_at"])
    for earlier, later in zip(moves, moves[1:]):
        assert earlier["ended_at"] <= later["started_at"], "one ceiling holds over both cells"

    completed = set()
    while len(completed) < 8:
        event = json.loads(stream.readline().strip() or "{}")
        if event.get("state") == "completed":
            completed.add(event["migration"])
    for move in moves:
        story = plane.client("c2", kind=CheckedClient).get(f"/v1/migrations/{move['id']}")
        assert story["timeline"][-1]["state"] == "completed"
        verify(api, move["vm"])
    settle = f"/v1/vms/{moves[0]['vm']}/settle"
    assert api.call("POST", settle, {"host": moves[0]["source"]})[0] == 409
    assert api.call("POST", settle, {"host": moves[0]["destination"]})[0] == 200
    audit = api.items("/v1/events", f"after=start&limit=2&kind=audit&job={job['id']}")
    assert [event["state"] for event in audit].count("accepted") == 3
    for host in "a0h0", "a0h1", "b0h0", "b0h1":
        assert api.get(f"/v1/hosts/{host}")["safe_to_reboot"]
        api.insist("POST", f"/v1/hosts/{host}/uncordon")


def test_a_refusal_in_one_cell_keeps_a_job_out_of_the_other(api):
    roll = api.insist("POST", "/v1/jobs", {"kind": "rolling", "hosts": ["b0h0", "b0h1"]})
    path = f"/v1/jobs/{roll['id']}"
    assert api.insist("POST", f"{path}/pause")["state"] == "paused"
    status, answer = api.call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["a1", "b0"]})
    assert status == 409 and roll["id"] in answer["error"]
    assert api.get("/v1/hosts/a1h0")["state"] == "in_service"

    wait_until(lambda: api.get(f"{path}/history")["items"], "the job has been sampled")
    assert api.insist("GET", f"{path}/time", None)["phases"][0]["hosts"] == 2
    assert api.insist("POST", f"{path}/resume")["state"] == "running"
    waiting = wait_until(
        lambda: api.items("/v1/hosts", "state=patching"), "a host awaits its patch"
    )
    host = f"/v1/hosts/{waiting[0]['id']}"
    api.insist("POST", f"{host}/skip")
    api.insist("POST", f"{host}/retry")
    # The other host may have become the canary meanwhile.
    (canary,) = wait_until(lambda: api.items("/v1/hosts", "state=patching"), "a canary again")
    assert api.get(path)["canary"]["hosts"] == [canary["id"]]
    api.insist("POST", f"/v1/hosts/{canary['id']}/patched")
    assert api.insist("POST", f"{path}/change", {"soak_s": 5})["request"]["soak_s"] == 5
    api.insist("POST", f"{path}/cancel")
    api.wait_for_job(roll, "cancelled")


def test_a_host_declared_dead_loses_its_guests(plane, api):
    api.insist("POST", "/v1/hosts/a0h0/cordon")
    api.insist("POST", "/v1/vms", VM | {"id": "doomed", "host": "a0h1"})
    wait_until(lambda: api.get("/v1/vms/doomed")["state"] == "running", "it runs")
    plane.kill("a0h1")
    wait_until(lambda: not api.get("/v1/hosts/a0h1")["reachable"], "its host is missed")
    assert api.get("/v1/vms/doomed")["state"] != "lost"
    assert api.insist("POST", "/v1/hosts/a0h1/declare-dead")["state"] == "dead"
    assert api.get("/v1/vms/doomed")["state"] == "lost"


def test_real_vms_are_refused_with_the_reason_where_hosts_do_not_offer_them(api):
    real = {"id": "real", "domain": "<domain type='kvm'><memory unit='MiB'>16</memory></domain>"}
    status, answer = api.call("POST", "/v1/vms", real)
    assert status == 422 and "not set up for real VMs" in str(answer)
    for wrong in ({"domain": "<domain>"}, {"domain": {}}, {"memory_mib": 16}, {"machine": {}}):
        assert api.call("POST", "/v1/vms", real | wrong)[0] == 400


def test_an_enrolment_names_its_hosts_and_finds_nothing_where_no_domain_runs(api):
    status, page = api.call("POST", "/v1/enrolments", {"hosts": "all"})
    assert status == 200 and not any("domain" in item for item in page["items"])
    assert api.call("POST", "/v1/enrolments", {"hosts": "nowhere"})[0] == 422
    for wrong in ({"hosts": ""}, {"domains": ""}, {"labels": ["?"]}, {"selector": "=="}):
        assert api.call("POST", "/v1/enrolments", {"hosts": "all"} | wrong)[0] == 400


def test_a_controller_with_no_rules_file_serves_no_rules(api):
    assert api.get("/v1/rules") == {}


def test_the_tests_above_used_every_operation(api):
    for path in "/healthz", "/readyz", "/metrics", "/v1/readiness":
        api.get(path)
    elsewhere = {NEEDS_A_REAL_VM, NEEDS_A_SLOW_MOVE} | NEED_AN_ORCHESTRATOR
    assert CheckedClient.succeeded == set(OPERATIONS) - elsewhere
