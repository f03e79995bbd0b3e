"""False reports by which a stolen host key could once harm guests and jobs on other hosts."""

import threading
import time

import pytest
from google.protobuf import json_format

from tests.lab import system
from tests.lab.fleet.liar import Liar
from tests.integration.rigs.agents import sandboxed
from tests.integration.rigs.fleet import Fleet


class LyingFleet(Fleet):
    """`vm` runs on `a`. The attacker has the key of `c`, and knows the guest's id."""

    def __init__(self):
        super().__init__()
        self.create("vm", self.a, mib=16)
        self.spec = {"vm": self.vm("vm")["uid"], "name": "vm", "pages": 4096, "vcpus": 1}
        self._boots = {host: int(host.ask()["incarnation"]) for host in (self.a, self.c)}
        self.liar = Liar(self.c.name, "r0", "cell0", self._boots[self.c])
        self.fault("crash", self.c.name)

    def keep_claiming(self, claim, is_heard=None):
        def report():
            while True:
                self.liar.report(self.controllers["c0"], lambda: [claim], for_s=60)
                time.sleep(0.05)

        threading.Thread(target=report, daemon=True).start()
        soon(is_heard or (lambda: self.liar.reports_heeded >= 5), "the leader to hear the lie")

    def move_to_liar(self, vm, **side):
        """The destination's side of a move from `a` that nobody ordered."""
        spec = {"id": "lie", "vm": vm, "generation": 1}
        for end, host in (("source", self.a), ("destination", self.c)):
            spec |= {end: host.name, f"{end}_incarnation": self._boots[host]}
        return {"spec": spec, "role": "DESTINATION"} | side


def soon(condition, what):
    return system.wait_until(condition, what, 20)


@pytest.mark.parametrize(
    "claim, proof",
    [("highest_term", "none"), ("highest_term", "its own")]
    + [("orders_sequence", "genuine"), ("orders_sequence", "altered")],
)
@sandboxed
def test_a_host_that_claims_to_know_a_later_leader_ends_no_term(claim, proof):
    fleet = LyingFleet()
    if proof == "its own":
        fleet.liar.sign_term(2**60)
    elif proof != "none":
        json_format.ParseDict(fleet.a.ask()["term_proof"], fleet.liar.term_proof)
    if proof == "altered":
        fleet.liar.term_proof.term_name = "another"
    fleet.keep_claiming({claim: 2**60}, is_heard=lambda: fleet.liar.calls >= 20)
    assert "stepped_down" not in fleet.controllers["c0"].log_path.read_text()


@pytest.mark.parametrize("new_leader", [False, True])
@sandboxed
def test_a_move_that_a_host_invents_keeps_no_job_open(new_leader):
    fleet = LyingFleet()
    ghost = fleet.spec | {"vm": "ghost", "name": "ghost"}
    side = fleet.move_to_liar(ghost, committed=True, state="TRANSFERRING")
    image = {"spec": ghost, "generation": 2, "state": "SPLIT"}
    fleet.keep_claiming({"migrations": [side], "guests": [image]})
    if new_leader:  # who finds the move in the store
        fleet.fault("crash", "c0").end()
        heard = fleet.liar.reports_heeded
        soon(lambda: fleet.liar.reports_heeded >= heard + 5, "the new leader to hear the lie")
    job = fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    soon(lambda: fleet.api.get(f"/v1/jobs/{job}")["state"] == "completed", "the job to end")
    assert fleet.api.get(f"/v1/jobs/{job}")["vms"]["total"] == 1


@sandboxed
def test_a_second_claim_to_a_guest_is_a_conflict_until_an_operator_settles_it():
    fleet = LyingFleet()
    state = lambda: (fleet.vm("vm") or {}).get("state")
    fleet.keep_claiming({"guests": [{"spec": fleet.spec, "generation": 7, "state": "RUNNING"}]})
    assert state() == "running"  # this leader knows that the guest has not gone there
    fleet.fault("crash", "c0").end()
    soon(lambda: state() == "conflict", "the conflict")
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    fleet.fault("crash", "c0").end()
    heard = fleet.liar.reports_heeded
    soon(lambda: fleet.liar.reports_heeded >= heard + 20, "the new leader to hear the lie")
    soon(lambda: fleet.api.get(f"/v1/hosts/{fleet.a.name}")["reachable"], "the true host")
    claims = {claim["host"]: claim["generation"] for claim in fleet.vm("vm")["claims"]}
    assert claims == {fleet.a.name: 1, fleet.c.name: 7}
    assert "guest_conflict" in fleet.concerns()
    assert f"{fleet.c.name} (generation 7)" in fleet.says("vm show vm")
    assert fleet.api.items("/v1/migrations") == []
    assert not fleet.api.get(f"/v1/hosts/{fleet.a.name}")["safe_to_reboot"]

    assert f"running on {fleet.a.name}" in fleet.says(f"vm settle vm --host {fleet.a.name}")
    fleet.ends()
    assert fleet.vm("vm")["host"] == fleet.b.name
    assert "guest_conflict" not in fleet.concerns()
    fleet.verify("vm")


@sandboxed
def test_a_host_cannot_invent_guests_without_end():
    fleet = LyingFleet()
    specs = [{"vm": f"ghost{number}", "pages": 1, "vcpus": 1} for number in range(5000)]
    fleet.keep_claiming(
        {"guests": [{"spec": s, "generation": 1, "state": "RUNNING"} for s in specs]}
    )
    assert fleet.api.get("/v1/status")["vms"]["total"] == 1 + 4096
    assert "false_report" in fleet.concerns()


@pytest.mark.parametrize("with_move", [False, True])
@sandboxed
def test_a_host_that_claims_to_wait_for_a_guest_does_not_hide_its_loss(with_move):
    fleet = LyingFleet()
    claim = {"guests": [{"spec": fleet.spec, "generation": 2, "state": "INCOMING"}]}
    fleet.keep_claiming(claim)
    if with_move:
        # While the guest's host is silent, it can't deny the move.
        silence = fleet.fault("cut", fleet.a.name)
        off = fleet.fault("power_off", fleet.a.name)
        claim["migrations"] = [fleet.move_to_liar(fleet.spec)]
        off.end()
        silence.end()
    else:
        fleet.a.kill_guest()
    soon(lambda: fleet.vm("vm")["state"] == "lost", "the loss")


@sandboxed
def test_a_host_cannot_keep_a_deleted_guest_listed():
    fleet = LyingFleet()
    fleet.keep_claiming({"guests": [{"spec": fleet.spec, "generation": 2, "state": "INCOMING"}]})
    fleet.api.delete_vm("vm")
    soon(lambda: fleet.api.items("/v1/vms") == [], "the deletion")
    heard = fleet.liar.reports_heeded
    soon(lambda: fleet.liar.reports_heeded >= heard + 5, "the leader to hear the lie again")
    assert fleet.api.items("/v1/vms") == []


@sandboxed
def test_a_second_machine_with_a_hosts_key_is_not_taken_for_its_reboot():
    fleet = LyingFleet()
    clone = fleet.b
    power_on = clone.power_off()
    clone.flags["tls-dir"] = fleet.a.flags["tls-dir"]
    power_on()
    log = fleet.controllers["c0"].log_path
    soon(lambda: log.read_text().count("another boot of this host") >= 3, "the clone to call")
    assert fleet.vm("vm")["state"] == "running"
    assert fleet.api.get("/v1/events?kind=vm&state=lost")["items"] == []


@sandboxed
def test_a_host_is_heard_only_in_the_cell_that_the_hosts_file_gives_it():
    fleet = LyingFleet()
    Liar(fleet.c.name, "r0", "cell1").report(fleet.controllers["c0"], list, for_s=5)
    assert "puts it in cell cell0" in fleet.controllers["c0"].log_path.read_text()
    assert [cell["id"] for cell in fleet.api.get("/v1/status")["cells"]] == ["cell0"]
