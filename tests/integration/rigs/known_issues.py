"""Open bugs that a test of something else meets now and then."""

import json
import re
from pathlib import Path

import pytest

from tests.lab.check.history import History
from tests.lab.records import Records

# The scenarios of journal/bugs/transport-stolen-cores.md, each with a wait that its faults can't explain.
_MAY_BE_SLOW = {"drain-rack": 30, "main-job": 35, "one-guest-8gib": 2}
_OUT_OF_TIME = r"the job had not ended after \d+ s"
_LEAST_STOLEN = {"drain-rack": 0.1, "main-job": 0.3, "one-guest-8gib": 0.1}


def processor_ticks():
    """How long this machine's host has kept its cores waiting, and how long they have had work."""
    line = Path("/proc/stat").read_text().split()
    user, nice, system, _, _, interrupts, soft_interrupts, stolen = map(int, line[1:9])
    return stolen, user + nice + system + interrupts + soft_interrupts + stolen


def _every_source_sent_lately(records, job_end):
    """A host's moves take turns, so each host with one under way must have sent in the last 10 s."""
    sent_at, under_way = {}, {}
    for log in records.folder.glob("logs/r*.log"):
        for line in records.read_log(log.stem):
            if line.get("role") != "destination" or line["time_ns"] / 1e9 > job_end:
                continue
            if line["event"] in ("flowing", "progress"):
                source = under_way[line["migration"]] = line["source"]
                sent_at[source] = max(sent_at.get(source, 0), line["time_ns"] / 1e9)
            elif line["event"] == "ended":
                under_way.pop(line["migration"], None)
    return bool(under_way) and all(sent_at[source] > job_end - 10 for source in under_way.values())


def _pages_flowed_to_the_end(output):
    """Whether, as the job's time ran out, every source was sending, and no guest had stood for 2 s."""
    records = Records(Path(re.search(r"the records are in (\S+)", output)[1]))
    history = History(records)
    lately = history.job_end - 2
    lives = [life for each in history.lives.values() for life in each]
    runs = [[run for life in each for run in life.runs] for each in history.lives.values()]
    return (
        _every_source_sent_lately(records, history.job_end)
        and not any(since < lately for life in lives for since, _ in life.blocked)
        and not any(each and each[-1].stop and each[-1].stop < lately for each in runs)
    )


def expect_failure_if_only_slow_on_stolen_cores(report_path, output, stolen_share):
    """A guest that hung, any other violation, or a machine that had its cores still fails the test."""
    report = json.loads(report_path.read_text() or "{}") if report_path.exists() else {}
    left = [v for v in report.get("violations", []) if not re.fullmatch(r"fault .* never fired", v)]
    if (
        len(left) == 1
        and re.fullmatch(_OUT_OF_TIME, left[0])
        and stolen_share >= _LEAST_STOLEN.get(report["name"], 1)
        and report["longest_block_s"] < _MAY_BE_SLOW[report["name"]]
        and report["wire_bytes"] > 2**31
        and _pages_flowed_to_the_end(output)
    ):
        pytest.xfail(f"a known issue: {left[0]}, with {stolen_share:.0%} of the CPU time stolen")
