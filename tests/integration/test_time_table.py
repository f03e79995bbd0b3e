"""The product's table of where a job's time went, against the lab's own from the hosts' logs."""

import collections
import json
import statistics
import subprocess
import sys
from pathlib import Path

import pytest

from tests.lab.check.history import History
from tests.lab.records import Records
from tests.lab.timing import hosts
from tests.lab.timing.table import Table

pytestmark = pytest.mark.parallel

EMPTIED = ["r0h0", "r0h1", "r1h0", "r1h1"]
SCENARIO = {  # a sound host needs 3 s, and the slow one 11
    "fleet": {
        "racks": 2,
        "racks_per_cell": 1,
        "hosts_per_rack": 4,
        "host_memory_mib": 128,
        "host_link_mbit": 200,
    },
    "guests": [{"count": 8, "memory_mib": 32, "on": EMPTIED, "workload": {"pattern": "idle"}}],
    "job": {
        "kind": "evacuate",
        "hosts": EMPTIED,
        "mode": "hybrid",
        "max_per_host": 1,
        "warmup_s": 0,
    },
    # The slow host's first move waits until the fault is in effect, and it has no other yet.
    "faults": [
        {"when": {"phase": "prepare"}, "do": "slow", "target": "source", "mbit": 50, "for_s": 25}
    ],
    "timeout_s": 120,
}
# The lab goes by the agents' logs, and a leader by their reports, which come later.
LAG_S = 2
# The lab does not ask why no move was ordered.
UNORDERED = ("stopped", "no_room", "emptied")


def test_a_jobs_table_agrees_with_the_labs_across_two_cells(tmp_path: Path) -> None:
    (scenario := tmp_path / "scenario.json").write_text(json.dumps(SCENARIO))
    kept = tmp_path / "records"
    subprocess.run([sys.executable, "-m", "tests.lab", "run", scenario, "--keep", kept], check=True)
    records = Records(kept)
    history = History(records)
    truth = hosts.read(history, records)
    (fault,) = records.read("faults")
    (slow_host,) = fault["targets"]
    (told,) = records.read("time_tables")
    created_at = history.job[-1]["job"]["created_at"]
    assert told["has_ended"] and "cells_left_out" not in told

    began, emptied = told["phases"]
    for phase, moments in (began, [h.began for h in truth]), (emptied, [h.empty for h in truth]):
        _, half, _, last = sorted(moment - created_at for moment in moments)
        ranks = [phase["half_s"], phase["nine_tenths_s"], phase["last_s"]]
        assert ranks == pytest.approx([half, last, last], abs=LAG_S)

    told_s: dict[str, float] = collections.defaultdict(float)
    for doing in told["doings"]:
        words = hosts.UNORDERED if doing["kind"] in UNORDERED else doing["words"]
        told_s[words] += doing["seconds"]
    assert set(told_s) <= set(hosts.DOINGS)
    for words in hosts.DOINGS:
        true_s = sum(host.doings_s(history.end)[words] for host in truth)
        assert told_s[words] == pytest.approx(true_s, abs=LAG_S * len(truth)), words

    moves = [move for host in truth for move in host.moves]
    assert told["moves"]["ended"] == len(moves)
    assert told["moves"]["aborted"] == sum(move.aborted for move in moves)
    copying_s = {move.migration.vm: move.copying_s for move in moves if move.completed}
    longest = told["longest_moves"][0]
    assert longest["source"] == slow_host and longest["passes"] >= 1
    assert longest["copying_s"] == pytest.approx(copying_s[longest["vm"]], abs=LAG_S)
    mbit = statistics.median_low(move.mbit for move in moves if move.completed)
    assert mbit / 2 < told["moves"]["median_bytes_per_s"] * 8e-6 < mbit * 2

    name, *_, why = next(Table(history, truth).last_hosts())
    assert (name, why.partition(":")[0]) == (slow_host, "slower moves")
    assert (told["last_hosts"][0]["host"], told["last_hosts"][0]["why"]) == (
        slow_host,
        "slower moves",
    )
    assert (slow_host, "sends") in [(slow["host"], slow["way"]) for slow in told["slow_hosts"]]
