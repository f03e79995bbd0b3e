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
_LEAST_STOLEN = 0.1


def expect_failure_if_moves_only_crawled(report_path):
    """Any other violation, beside that one or alone, still fails the test."""
    report = json.loads(report_path.read_text() or "{}") if report_path.exists() else {}
    violations = report.get("violations")
    if violations and report["name"] in _MAY_CRAWL and all("only crawled" in v for v in violations):
        pytest.xfail(f"a known issue: {violations[0]}")


def processor_ticks():
    """How long this machine's host has kept its cores waiting, and how long they have had work."""
    line = Path("/proc/stat").read_text().split()
    user, nice, system, _, _, interrupts, soft_interrupts, stolen = map(int, line[1:9])
    return stolen, user + nice + system + interrupts + soft_interrupts + stolen


def _pages_flowed_to_the_end(output):
    """Whether, as the job's time ran out, a guest had just got pages, and none had stood for 2 s."""
    records = Records(Path(re.search(r"the records are in (\S+)", output)[1]))
    history = History(records)
    lately = history.job_end - 2
    lives = [life for each in history.lives.values() for life in each]
    runs = [[run for life in each for run in life.runs] for each in history.lives.values()]
    arrivals = [end for life in lives for _, end in life.waits]
    arrivals += [  # nobody waits for the pages of a pre-copy
        line["time_ns"] / 1e9
        for log in records.folder.glob("logs/r*.log")
        for line in records.read_log(log.stem)
        if line.get("event") == "progress" and line.get("role") == "destination"
    ]
    return (
        any(lately < time <= history.job_end for time in arrivals)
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
        and stolen_share >= _LEAST_STOLEN
        and report["longest_block_s"] < _MAY_BE_SLOW.get(report["name"], 0)
        and report["wire_bytes"] > 2**31
        and _pages_flowed_to_the_end(output)
    ):
        pytest.xfail(f"a known issue: {left[0]}, with {stolen_share:.0%} of the CPU time stolen")
