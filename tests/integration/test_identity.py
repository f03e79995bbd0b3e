"""A name is only a label, and a host speaks only for what it is party to."""

import time

from tests.lab.plan.topology import CONTROL_PORT
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.peers import Stream, host_keys
from tests.integration.test_fleet_attacks import framed, hello, read_frames


class NamesakeFleet(Fleet):
    def __init__(self):
        super().__init__(hold=["half"], link_mbit=0, power_probe=False)
        self._ids = {}

    def note_processes(self):
        for host in self.hosts.values():
            for folder in (host.run_dir / "guests").iterdir():
                self._ids[int((folder / "pid").read_text())] = folder.stem.partition("@")[2]

    def guest_of(self, record):
        return self._ids[record.pid]

    def create(self, name, host):
        workload = {"accesses_per_s": 20}
        request = {"id": name, "host": host.name, "memory_mib": 32, "workload": workload}
        uid = self.api.insist("POST", "/v1/vms", request)["uid"]
        self.await_state(f"/v1/vms/{uid}", "running")
        self.note_processes()
        return uid

    def await_state(self, path, state):
        until(lambda: (self.api.get(path) or {}).get("state") == state, f"{path} to be {state}")

    def verify(self, uid):
        self.api.insist("POST", f"/v1/vms/{uid}/verify", {})
        result = lambda: self.api.get(f"/v1/vms/{uid}")["verification"]["result"]
        until(lambda: result() != "pending", "the replay")
        assert result() == "verified"


@sandboxed
def test_two_guests_of_one_name_are_two_guests():
    fleet = NamesakeFleet()
    old = fleet.create("web", fleet.a)
    cut = fleet.fault("cut", fleet.a.name)
    fleet.await_state(f"/v1/hosts/{fleet.a.name}", "unreachable")
    fleet.api.insist("POST", f"/v1/hosts/{fleet.a.name}/declare-dead", {})
    fleet.api.delete_vm("web")
    until(lambda: fleet.api.items("/v1/vms") == [], "the deletion")
    new = fleet.create("web", fleet.b)
    fleet.heal(cut)
    fleet.await_state(f"/v1/hosts/{fleet.a.name}", "quarantined")

    page = fleet.api.get("/v1/vms?limit=1")["items"]
    shown = {(vm["id"], vm["uid"], vm["host"], vm["state"], vm["name_conflict"]) for vm in page}
    assert shown == {
        ("web", old, fleet.a.name, "running", True),
        ("web", new, fleet.b.name, "running", True),
    }
    quarantine, concern = fleet.api.get("/v1/status")["concerns"]
    assert (quarantine["kind"], quarantine["subjects"]) == ("host_quarantined", [fleet.a.name])
    assert concern["kind"] == "name_conflict" and set(concern["subjects"]) == {old, new}
    migrate = {"kind": "migrate", "vm": "web", "destination": fleet.a.name}
    for request in [
        ("GET", "/v1/vms/web"),
        ("DELETE", "/v1/vms/web"),
        ("POST", "/v1/jobs", migrate),
    ]:
        status, answer = fleet.api.call(*request)
        assert status == 409 and old in answer["error"] and new in answer["error"]

    # The two may even share a host, and a new leader still tells them apart.
    fleet.api.insist("POST", f"/v1/hosts/{fleet.a.name}/uncordon", {})
    fleet.api.insist("POST", "/v1/jobs", migrate | {"vm": new})
    fleet.reach("half")
    fleet.note_processes()
    fleet.heal(fleet.fault("crash", "c0"))
    fleet.await_state(f"/v1/vms/{new}", "migrating")
    fleet.release()
    fleet.await_state(f"/v1/vms/{new}", "running")
    assert [name for name, _, _ in fleet.a.guests()] == ["web", "web"]
    fleet.verify(old)
    fleet.api.insist("DELETE", f"/v1/vms/{old}", None)
    until(lambda: len(fleet.api.items("/v1/vms")) == 1, "the deletion")
    assert fleet.api.get("/v1/vms/web")["uid"] == new
    fleet.verify(new)


@sandboxed
def test_a_host_that_knows_a_guests_id_is_still_not_believed_about_it():
    fleet = NamesakeFleet()
    uid = fleet.create("db", fleet.a)
    fleet.api.insist(
        "POST", "/v1/jobs", {"kind": "migrate", "vm": "db", "destination": fleet.b.name}
    )
    fleet.reach("half")
    fleet.note_processes()
    until(lambda: fleet.api.items("/v1/migrations")[0]["state"] == "postcopy", "the move")
    real = fleet.a.ask()["migrations"][0]["spec"]
    real = {key: real[key] for key in ("id", "source", "destination")} | {"generation": 1}
    real["vm"] = {"vm": uid, "name": "db"}
    liar = fleet.c.name
    moves = [real | {"source": liar}, real | {"source": liar, "id": "other"}]
    outcomes = [{"id": move["id"], "vm": uid, "migration": move} for move in moves]
    outcomes.append({"id": "death", "vm": uid, "generation": 2, "result": "DIED"})
    report = {"host": liar, "rack": "r0", "cell": "cell0", "outcomes": outcomes}
    report["incarnation"] = int(fleet.c.ask()["incarnation"])

    fleet.fault("crash", liar)
    stream = Stream.dial(fleet.c, fleet.controllers["c0"], host_keys(fleet.c), CONTROL_PORT)
    stream.send(hello())
    give_up_at = time.time() + 3
    for frame in read_frames(stream, "ToAgent"):
        if frame.HasField("orders"):
            report |= {"highest_term": frame.orders.term, "orders_sequence": frame.orders.sequence}
        stream.send(framed("ToController", report=report))
        if time.time() > give_up_at:
            break

    assert [move["state"] for move in fleet.api.items("/v1/migrations")] == ["postcopy"]
    (refusal,) = fleet.api.get("/v1/events?kind=audit&state=refused")["items"]
    assert (refusal["host"], refusal["vm_uid"]) == (liar, uid)
    fleet.release()
    fleet.await_state("/v1/vms/db", "running")
    fleet.verify(uid)


@sandboxed
def test_a_late_deletion_by_name_destroys_nothing():
    fleet = NamesakeFleet()
    old = fleet.create("web", fleet.a)
    fleet.api.delete_vm("web")
    until(lambda: fleet.api.items("/v1/vms") == [], "the deletion")
    new = fleet.create("web", fleet.a)
    assert fleet.api.call("DELETE", f"/v1/vms/{old}")[0] == 404
    status, answer = fleet.api.call("DELETE", "/v1/vms/web")
    assert status == 422 and new in answer["error"]
    fleet.verify(new)
