"""What the events and the status say of jobs, moves and concerns is true when they say it."""

from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.fleet import Fleet


def events(fleet, query):
    return (fleet.api.get(f"/v1/events?{query}") or {}).get("items", [])


@sandboxed
def test_a_job_of_two_cells_is_announced_as_completed_once_and_only_at_its_end():
    fleet = Fleet(racks=2, hosts_per_rack=2, racks_per_cell=1)
    fleet.create("vm", fleet.hosts["r1h0"], mib=64)
    job = fleet.submit({"kind": "evacuate", "hosts": ["r0h0", "r1h0"], "bandwidth_mbit": 1})
    states = lambda: [event["state"] for event in events(fleet, f"kind=job&job={job}")]
    ends = lambda: [state for state in states() if state != "running"]
    fleet.await_job(lambda job: job["hosts"]["done"] == 1 and job["vms"]["moving"] == 1)
    assert not ends()
    fleet.controllers["c0"].restart()
    fleet.must(f"job change {job} --bandwidth-mbit 0")
    until(lambda: "completed" in ends(), "the job's end to be announced")
    assert ends() == ["part_completed", "part_completed", "completed"]


@sandboxed
def test_a_part_that_ended_before_a_restart_is_not_announced_again():
    fleet = Fleet(racks=2, hosts_per_rack=2, racks_per_cell=1)
    fleet.create("vm", fleet.hosts["r1h0"], mib=64)
    request = {"kind": "evacuate", "hosts": ["r0h0", "r1h0"], "bandwidth_mbit": 1}
    job = fleet.submit(request | {"mode": "postcopy"})
    states = lambda: [event["state"] for event in events(fleet, f"kind=job&job={job}")]
    ends = lambda: [state for state in states() if state not in ("running", "cancelling")]
    until(lambda: [move["state"] for move in fleet.moves()] == ["postcopy"], "the handover")
    fleet.must(f"job cancel {job}")
    until(lambda: ends() == ["part_cancelled"], "one part to end")
    fleet.controllers["c0"].restart()
    fleet.must(f"job change {job} --bandwidth-mbit 0")
    until(lambda: "cancelled" in ends(), "the job's end to be announced")
    assert ends() == ["part_cancelled", "part_cancelled", "cancelled"]


@sandboxed
def test_a_job_shows_no_mode_that_it_did_not_name_and_its_move_shows_who_aborted_it():
    fleet = Fleet(flags={"default-mode": "hybrid"})
    fleet.create("vm", fleet.a, mib=64)
    fleet.submit({"kind": "migrate", "vm": "vm", "bandwidth_mbit": 1})
    assert "mode" not in fleet.await_job(bool)["request"]
    (move,) = until(fleet.moves, "the move")
    fleet.must(f"migration abort {move['id']}")
    entries = until(lambda: events(fleet, f"kind=audit&migration={move['id']}"), "the entry")
    assert "abort" in entries[0]["message"]


@sandboxed
def test_a_restarted_controller_names_a_silent_host_at_once_and_with_its_age():
    fleet = Fleet()
    fleet.c.crash()
    silences = lambda concerns: [one for one in concerns if one["kind"] == "hosts_silent"]

    def announced():
        told = [e for e in events(fleet, "kind=concern") if silences([e["concern"]])]
        shown = silences((fleet.api.get("/v1/status") or {}).get("concerns", []))
        is_told = told and shown and told[-1]["concern"]["began_at"] == shown[0]["began_at"]
        return is_told and shown[0]

    def status_once_led():
        status = fleet.api.get("/v1/status") or {}
        return any(cell["available"] for cell in status.get("cells", [])) and status

    before = until(announced, "the concern")
    fleet.controllers["c0"].restart()
    (after,) = silences(until(status_once_led, "a leader")["concerns"])
    assert after["began_at"] == before["began_at"]
