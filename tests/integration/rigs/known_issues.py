"""Open bugs that a test of something else meets now and then."""

import json
import re
from pathlib import Path

import pytest

from tests.lab.check.history import History
from tests.lab.records import Records

# The scenarios in which journal/bugs/transport-crawl.md has been seen.
_MAY_CRAWL = ("storm-thinnest", "storm-thin-resets", "storm-giants")
# And those for journal/bugs/transport-stolen-cores.md, each with a wait that its faults can't explain.
_MAY_BE_SLOW = {"drain-rack": 30, "main-job": 35, "one-guest-8gib": 2}
_OUT_OF_TIME = r"the job had not ended after \d+ s"
_LEAST_STOLEN = {"drain-rack": 0.1, "main-job": 0.3, "one-guest-8gib": 0.1}
# What is left of journal/bugs/transport-overwork.md, in the lab's three ways of saying it.
_RESUMED_LATE = (
    r"(vm\d+)(?:, from \S+ to \S+, (?:had not resumed|was still blocked)| was frozen for) ([\d.]+) s "
    r"(?:after its path healed|while its path was whole)"
)
_LATEST_RESUME_S = 30
_MOST_LATE_GUESTS = 100  # of 2,000
_LEAST_WAIT_FOR_CORES_S = 30
_SLOW_CROWD_S = 115  # a calm machine with 32 cores ends the job in about 110


def expect_failure_if_moves_only_crawled(report_path):
    """Any other violation, beside that one or alone, still fails the test."""
    report = json.loads(report_path.read_text() or "{}") if report_path.exists() else {}
    violations = report.get("violations")
    if violations and report["name"] in _MAY_CRAWL and all("only crawled" in v for v in violations):
        pytest.xfail(f"a known issue: {violations[0]}")


def waited_for_cores_s():
    """How long some task on this machine has waited for a core, if its kernel says."""
    try:
        return int(re.search(r"total=(\d+)", Path("/proc/pressure/cpu").read_text())[1]) / 1e6
    except OSError:
        return 0


def expect_failure_if_a_starved_crowd_only_resumed_late(report_path, waited_s):
    """Any other violation, many late guests, or a job that took its usual time still fails the test."""
    report = json.loads(report_path.read_text() or "{}") if report_path.exists() else {}
    waits = [re.fullmatch(_RESUMED_LATE, each) for each in report.get("violations", [])]
    if (
        waits
        and report["name"] == "in-flight-2000"
        and waited_s >= _LEAST_WAIT_FOR_CORES_S
        and report["job_s"] > _SLOW_CROWD_S
        and all(wait and float(wait[2]) < _LATEST_RESUME_S for wait in waits)
        and len({wait[1] for wait in waits}) <= _MOST_LATE_GUESTS
    ):
        pytest.xfail(f"a known issue: {waits[0][0]}; tasks waited for cores for {waited_s:.0f} s")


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
