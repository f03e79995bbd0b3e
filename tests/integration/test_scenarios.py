"""Runs the demo and the scenarios that fit this machine and the time, side by side if they can.

FERRY_SCENARIO_MINUTES changes the time. Each scenario is run once, just as `./dev lab run` would.
"""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import Future

import pytest

from tests.lab import system
from tests.lab.__main__ import DEMO, DEMOS
from tests.lab.linux import image
from tests.lab.plan import Plan, placement

PATHS = [*DEMOS.values(), *sorted(system.REPOSITORY.glob("scenarios/*.json"))]
CORES = len(os.sched_getaffinity(0))
ROOMY = CORES >= 16  # then all should run, and the time only guards against a crawl
BUDGET_S = 60 * float(os.environ.get("FERRY_SCENARIO_MINUTES", 12 if ROOMY else 8))
# These are reported as skipped. `./dev bench` runs them, and checks every promise as it does.
LEFT_OUT = {
    "storm-300-fallback": "would add as much time as storm-300 takes",
    **dict.fromkeys(("busy-short-bursts", "busy-long-bursts"), "is a benchmark like busy-network"),
    "big-guest": "is a benchmark that needs 64 GiB",
    **dict.fromkeys(
        ("accessed-bits-page", "accessed-bits-huge", "accessed-bits-none", "one-guest-500m"),
        "is a benchmark with no fault",
    ),
    "main-job-fallback": "would add as much time as main-job takes",
}


class Entry:
    def __init__(self, path):
        self.path = path
        self.plan = Plan.load(path)
        self.outcome = Future()  # the finished process, or the reason that it was not started
        processes = len(self.plan.guests) + len(self.plan.topology.hosts)
        real_vms = sum(guest.is_linux for guest in self.plan.guests.values())
        data_gib = sum(guest.data_bytes for guest in self.plan.guests.values()) / 2**30
        # Small scenarios mostly wait: they were measured to use 0.2 to 1.7 cores on average.
        is_small = processes < 30 and data_gib <= 1.2
        self.cores = min(CORES, (2 if is_small else 4) + processes // 30 + real_vms // 2)
        faults_s = sum(fault.for_s or 0 for fault in self.plan.scenario.faults)
        self.guessed_s = 20 + faults_s + data_gib * max(2, 12 / self.cores)

    def rank(self, memory_mib):
        """A roomy machine starts with the largest, so that the small ones fill the gaps at the end.
        Any other starts with the shortest, so that as many as possible fit in the time."""
        if ROOMY:
            share = max(self.cores / CORES, self.plan.memory_mib / memory_mib)
            return self.cores < CORES, -share * self.guessed_s
        return self.path != DEMO, self.guessed_s


class Scheduler:
    def __init__(self, paths):
        self.entries = {path: Entry(path) for path in paths}
        self._memory_mib = self._free_mib = 0.9 * placement.memory_available_mib()
        self._free_cores = CORES
        self._deadline = time.monotonic() + BUDGET_S
        self._changed = threading.Condition()
        threading.Thread(target=self._schedule, daemon=True).start()

    def _schedule(self):
        waiting = sorted(self.entries.values(), key=lambda entry: entry.rank(self._memory_mib))
        with self._changed:
            while waiting := [entry for entry in waiting if not self._decide(entry)]:
                self._changed.wait()

    def _decide(self, entry):
        """Starts or skips it, unless it has to wait for room."""
        needed_mib = entry.plan.memory_mib
        if entry.path.stem in LEFT_OUT:
            entry.outcome.set_result(LEFT_OUT[entry.path.stem])
        elif entry.plan.has_linux and (reason := image.missing_rights()):
            entry.outcome.set_result(f"can't run, as {reason}")
        elif needed_mib > self._memory_mib:
            entry.outcome.set_result(f"needs {needed_mib / 1024:.0f} GiB of memory")
        elif time.monotonic() + entry.guessed_s > self._deadline:
            entry.outcome.set_result(f"needs about {entry.guessed_s:.0f} s more than there is")
        elif needed_mib <= self._free_mib and entry.cores <= self._free_cores:
            self._free_mib -= needed_mib
            self._free_cores -= entry.cores
            threading.Thread(target=self._run, args=[entry], daemon=True).start()
        else:
            return False
        return True

    def _run(self, entry):
        command = [sys.executable, "-m", "tests.lab", "run", entry.path]
        done = subprocess.run(command, cwd=system.REPOSITORY, capture_output=True, text=True)
        entry.outcome.set_result(done)
        with self._changed:
            self._free_mib += entry.plan.memory_mib
            self._free_cores += entry.cores
            self._changed.notify()


@pytest.fixture(scope="module")
def scheduler(request):
    chosen = [item for item in request.session.items if item.function is test_scenario]
    return Scheduler(item.callspec.params["path"] for item in chosen)


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_scenario(scheduler, path):
    outcome = scheduler.entries[path].outcome.result()
    if isinstance(outcome, str):
        pytest.skip(f"{path.name} {outcome}; run it with ./dev lab run")
    assert outcome.returncode == 0, outcome.stderr + outcome.stdout
