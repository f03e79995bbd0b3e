"""A move that was prepared ahead, and its job's table of times, through changes of leader."""

from pathlib import Path
from typing import Any

from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.programs import BIN
from tests.integration.rigs.rolling import Fleet

GUESTS = ("first", "second")


def prepare_behind_a_crawling_move() -> tuple[Fleet, str]:
    """Returns the fleet, and the path of the prepared move in its API."""
    fleet = Fleet(guests=0)
    for name in GUESTS:
        fleet.create(name, fleet.a, mib=32)
    job = {"kind": "evacuate", "hosts": [fleet.a.name], "mode": "postcopy", "bandwidth_mbit": 1}
    fleet.submit(job)

    def find() -> str | None:
        moves = {move["state"]: move for move in fleet.moves()}
        if not moves.keys() >= {"postcopy", "preparing"}:
            return None
        waiting = moves["preparing"]
        log = [
            *fleet.records.read_log(fleet.a.name),
            *fleet.records.read_log(waiting["destination"]),
        ]
        events = [line["event"] for line in log if line.get("migration") == waiting["id"]]
        return waiting["id"] if {"prepared", "connected"} <= set(events) else None

    return fleet, "/v1/migrations/" + until(find, "one move to run, and one to be prepared")


def elect(fleet: Fleet, programs: Path = BIN) -> None:
    fleet.controllers["c0"].programs = programs
    fleet.controllers["c0"].restart()
    fleet.await_job(bool)


def finish(fleet: Fleet) -> dict[str, Any]:
    fleet.api.insist("POST", fleet.job_path + "/change", {"bandwidth_mbit": 400})
    fleet.ends()
    for name in GUESTS:
        fleet.verify(name)
    table: dict[str, Any] = fleet.api.insist("GET", fleet.job_path + "/time", None)
    return table


@sandboxed
def test_a_prepared_move_outlasts_two_leaders() -> None:
    fleet, path = prepare_behind_a_crawling_move()
    elect(fleet)
    elect(fleet)
    table = finish(fleet)
    assert fleet.api.insist("GET", path, None)["state"] == "completed"
    assert table["moves"]["ended"] == len(fleet.moves())
    assert "unwatched" in [doing["kind"] for doing in table["doings"]]
    assert "not counted, at a change of leader" in fleet.says(f"job time {fleet.job_id}")


@sandboxed
def test_one_that_is_given_up_while_its_hosts_are_frozen_stays_so() -> None:
    fleet, path = prepare_behind_a_crawling_move()
    wakes = [host.pause() for host in fleet.hosts.values()]
    fleet.api.insist("POST", path + "/abort", {})
    assert fleet.api.insist("GET", path, None)["state"] == "preparing"
    elect(fleet)
    for wake in wakes:
        wake()
    table = finish(fleet)
    assert fleet.api.insist("GET", path, None)["state"] == "aborted"
    assert table["moves"]["aborted"] == len(fleet.moves("&state=aborted"))


@previous_release.needed
@sandboxed
def test_a_job_goes_on_through_a_leader_of_the_previous_release() -> None:
    fleet, path = prepare_behind_a_crawling_move()
    elect(fleet, previous_release.PROGRAMS)
    fleet.api.insist("POST", fleet.job_path + "/change", {"bandwidth_mbit": 400})
    until(lambda: (fleet.api.get(path) or {}).get("state") == "aborted", "that leader to abort it")
    elect(fleet)
    fleet.ends()
    for name in GUESTS:
        fleet.verify(name)
    assert fleet.api.insist("GET", path, None)["state"] == "aborted"
    assert fleet.ferry(f"job time {fleet.job_id}").returncode == 0
