"""Runs the demos and the scenarios, side by side, each just as `./dev lab run` would.

One that has faults runs in both modes. With 16 cores or more, a scenario is skipped only for lack of
memory. A smaller machine runs those that fit in 8 minutes, or in FERRY_SCENARIO_MINUTES.
"""

import json
import math
import os
import queue
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import Future
from pathlib import Path

import pytest

from tests.lab import system
from tests.lab.__main__ import DEMO, DEMOS
from tests.lab.linux import image
from tests.lab.plan import Plan, placement
from tests.integration.rigs import known_issues
from tests.suite import costs, failures

CORES = len(os.sched_getaffinity(0))
ROOMY = CORES >= 16
BUDGET_S = 60 * float(os.environ.get("FERRY_SCENARIO_MINUTES", math.inf if ROOMY else 8))
# Each differs from another scenario only in what it measures. `./dev bench` runs them.
DUPLICATES = {
    **dict.fromkeys(("busy-short-bursts", "busy-long-bursts"), "busy-network"),
    **dict.fromkeys(
        ("accessed-bits-page", "accessed-bits-huge", "accessed-bits-none", "one-guest-500m"),
        "one-guest-10g",
    ),
    "big-guest": "one-guest-8gib",
    "main-job-fallback": "main-job",
}
# These take much of the machine, so the thin storms stand for their other mode.
ONE_MODE = {
    "drain-rack": "postcopy",
    **dict.fromkeys(("in-flight-2000", "storm-300-fallback", "storm-thin-uplink"), "postcopy"),
    "crowded-uplink": "hybrid",
    "every-phase-whole": "hybrid",  # its faults need that mode
}
# These run once more, in hybrid mode with whole handovers.
ALSO_WHOLE = {"main-job"}


def runs():
    """(path, mode), where a mode of None is the scenario's own."""
    for path in [*DEMOS.values(), *sorted(system.REPOSITORY.glob("scenarios/*.json"))]:
        if path.stem in DUPLICATES:
            continue
        if path.stem in ONE_MODE or path in DEMOS.values() or not Plan.load(path).scenario.faults:
            yield pytest.param((path, ONE_MODE.get(path.stem)), id=path.stem)
        else:
            for mode in ("postcopy", "hybrid"):
                yield pytest.param((path, mode), id=f"{path.stem}-{mode}")
        if path.stem in ALSO_WHOLE:
            yield pytest.param((path, "whole"), id=f"{path.stem}-whole")


class Entry:
    def __init__(self, path, mode):
        self.path = path
        self.name = f"{path.stem} {mode or ''}".strip()
        self.options = ["--mode", mode] if mode else []
        if mode == "whole":
            self.options = ["--mode", "hybrid", "--whole-handover"]
        self._folder = tempfile.TemporaryDirectory()
        self.report = Path(self._folder.name, "report.json")
        self.options += ["--report", self.report]
        self.plan = Plan.load(path)
        self.outcome = Future()  # the finished process, or the reason that it was not started
        self.span = None  # its process, and when that began and ended
        self.stolen_share = self.began_s = self.took_s = 0
        processes = len(self.plan.guests) + len(self.plan.topology.hosts)
        real_vms = sum(guest.is_linux for guest in self.plan.guests.values())
        data_gib = sum(guest.data_bytes for guest in self.plan.guests.values()) / 2**30
        faults = self.plan.scenario.faults
        faults_s = sum(fault.for_s or 0 for fault in faults)
        # Scenarios with faults mostly wait. This is about a third more than they were seen to use.
        is_small = processes < 30 and data_gib <= 1.2
        base = (1 if is_small else 2.5) if faults and ROOMY else (2 if is_small else 4)
        self.cores = min(CORES, base + processes // 45 + real_vms // 3)
        # Filling fresh memory can take every core, in the kernel, for about a second a GiB. So the
        # largest run alone, the large boot before the rest start, and those start a little apart.
        self.runs_alone = data_gib >= 16
        if self.runs_alone:
            self.cores = CORES
        self.is_large = BUDGET_S == math.inf and data_gib > 4.5 and not self.runs_alone
        self.head_start_s = 2 * data_gib if ROOMY and not self.runs_alone else 0
        self.guessed_s = 20 + faults_s + data_gib * max(2, 12 / self.cores)

    def violations(self):
        """For the start of a failure's message, which is all that the suite's last lines show."""
        report = json.loads(self.report.exists() and self.report.read_text() or "{}")
        return f"seed {self.plan.scenario.seed}: {'; '.join(report.get('violations', []))}\n"

    def judge(self):
        done = self.outcome.result()
        known_issues.expect_failure_if_only_slow_on_stolen_cores(
            self.report, done.stderr, self.stolen_share
        )
        assert done.returncode == 0, self.violations() + done.stderr + done.stdout

    def news(self):
        said = f"\n{self.name}: {self.took_s:.0f} s from {self.began_s:.0f} s, "
        said += f"with {self.stolen_share:.0%} of the CPU stolen "
        try:
            self.judge()
        except pytest.xfail.Exception:
            pass
        except Exception as error:  # its own test will raise it, and no other may
            said += failures.announce(f"scenario {self.name} - {failures.summarize(str(error))}")
        return said

    def rank(self):
        """With no limit on time the large start first, so that the small ones fill the gaps, and
        the few that run alone come last, so that most failures show early.
        With a limit the shortest start first, so that as many as possible fit."""
        if BUDGET_S < math.inf:
            return self.path != DEMO, self.guessed_s
        is_long = not self.is_large and self.guessed_s >= 100
        return self.runs_alone, not self.is_large, not is_long, -self.cores, -self.guessed_s


class Scheduler:
    def __init__(self, chosen):
        self.entries = {run: Entry(*run) for run in chosen}
        self._large_to_come = {entry for entry in self.entries.values() if entry.is_large}
        self._memory_mib = self._free_mib = 0.9 * placement.memory_available_mib()
        self._free_cores = CORES
        self._began = time.monotonic()
        self._deadline = self._began + BUDGET_S
        self._changed = threading.Condition()
        self._ended = queue.SimpleQueue()
        self._heard = set()
        for entry in self.entries.values():
            entry.outcome.add_done_callback(lambda _, entry=entry: self._ended.put(entry))
        threading.Thread(target=self._schedule, daemon=True).start()

    def runs_that_end_until(self, awaited):
        """They end in another order than pytest's, which would hold back the news of a failure."""
        while awaited not in self._heard:
            self._heard.add(entry := self._ended.get())
            if entry.span:
                yield entry

    def _schedule(self):
        waiting = sorted(self.entries.values(), key=Entry.rank)
        with self._changed:
            while waiting := [entry for entry in waiting if not self._decide(entry)]:
                self._changed.wait()

    def _decide(self, entry):
        """Starts or skips it, unless it has to wait for room."""
        needed_mib = entry.plan.memory_mib
        is_its_turn = entry.is_large or not self._large_to_come
        if entry.plan.has_linux and (reason := image.missing_rights()):
            entry.outcome.set_result(f"can't run, as {reason}")
        elif needed_mib > self._memory_mib:
            entry.outcome.set_result(f"needs {needed_mib / 1024:.0f} GiB of memory")
        elif time.monotonic() + entry.guessed_s > self._deadline:
            entry.outcome.set_result(f"needs about {entry.guessed_s:.0f} s more than there is")
        elif needed_mib <= self._free_mib and entry.cores <= self._free_cores and is_its_turn:
            self._free_cores -= entry.cores
            self._free_mib -= needed_mib
            threading.Thread(target=self._run, args=(entry,), daemon=True).start()
            if self._large_to_come <= {entry}:
                time.sleep(entry.head_start_s)
        else:
            return False
        self._large_to_come.discard(entry)
        return True

    def _run(self, entry):
        command = [sys.executable, "-m", "tests.lab", "run", entry.path, *entry.options]
        stolen_before, wanted_before = known_issues.processor_ticks()
        entry.began_s = time.monotonic() - self._began
        pipes, began = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}, time.time()
        with subprocess.Popen(command, cwd=system.REPOSITORY, text=True, **pipes) as lab:
            printed = lab.communicate()
        done = subprocess.CompletedProcess(command, lab.returncode, *printed)
        entry.span = lab.pid, began, time.time()
        entry.took_s = time.monotonic() - self._began - entry.began_s
        stolen, wanted = known_issues.processor_ticks()
        entry.stolen_share = (stolen - stolen_before) / max(wanted - wanted_before, 1)
        entry.outcome.set_result(done)
        with self._changed:
            self._free_cores += entry.cores
            self._free_mib += entry.plan.memory_mib
            self._changed.notify()


@pytest.fixture(scope="module")
def scheduler(request):
    chosen = [item for item in request.session.items if item.function is test_scenario]
    return Scheduler(item.callspec.params["run"] for item in chosen)


@pytest.mark.parametrize("run", list(runs()))
def test_scenario(scheduler, run, capsys, request):
    entry = scheduler.entries[run]
    for ended in scheduler.runs_that_end_until(entry):
        with capsys.disabled():
            print(ended.news(), end="", flush=True)
    outcome = entry.outcome.result()
    if isinstance(outcome, str):
        pytest.skip(f"{run[0].name} {outcome}; run it with ./dev lab run")
    costs.note_own_process(request.node, *entry.span)
    entry.judge()
