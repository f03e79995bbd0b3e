"""Adds each test's time, CPU and peak memory to the file that FERRY_COSTS names, as a line of JSON."""

import bisect
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest


def note_own_process(item, pid, began, ended):
    """For a test that only waits for a child of pytest's, which ran at another time."""
    item.user_properties.append(("span", {"pid": pid, "began": began, "ended": ended, "cpu_s": 0}))


def _cpu_s():
    """Of this process, and of those that it has waited for."""
    both = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in both)


class Spans:
    """In each process that runs tests: says when and where each ran, in its last report."""

    def pytest_runtest_logstart(self):
        self._began, self._cpu_s = time.time(), _cpu_s()

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self, item, call):
        if call.when == "teardown" and "span" not in dict(item.user_properties):
            span = {"pid": os.getpid(), "began": self._began, "ended": time.time()}
            item.user_properties.append(("span", span | {"cpu_s": _cpu_s() - self._cpu_s}))
        yield


class Recorder:
    """In the first process: joins those spans with the sampler's lines."""

    def __init__(self, path):
        self._path, self._outcomes, self._spans = path, {}, {}
        self._samples = tempfile.TemporaryFile()
        command = [sys.executable, Path(__file__).with_name("sampler.py"), str(os.getpid())]
        self._sampler = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=self._samples, stderr=subprocess.DEVNULL
        )

    def pytest_runtest_logreport(self, report):
        if report.when == "call" or not report.passed:
            self._outcomes[report.nodeid] = report.outcome
        if span := dict(report.user_properties).get("span"):
            self._spans[report.nodeid] = span

    def pytest_unconfigure(self):
        self._sampler.kill()
        self._sampler.communicate()
        with self._samples:
            self._samples.seek(0)
            samples = [json.loads(line) for line in self._samples if line.endswith(b"\n")]
        try:
            with open(self._path, "a") as file:
                for test, span in self._spans.items():
                    line = {"test": test, "outcome": self._outcomes.get(test)}
                    print(json.dumps(line | cost_of(span, samples, os.getpid())), file=file)
        except OSError as error:
            print(f"The tests' costs were not recorded: {error}", file=sys.stderr)


def cost_of(span, samples, root):
    """The samples miss short processes, and the kernel's count misses those that a sandbox's end kills."""
    first, last = (
        bisect.bisect(samples, span[end], key=lambda sample: sample[0])
        for end in ("began", "ended")
    )
    ours = [
        [used for pid, used in usage.items() if span["pid"] in (root, int(pid))]
        for _, usage in samples[first:last]
    ]
    # The first sample also covers the end of the test before.
    sampled_s = sum(cpu_s for sample in ours[1:] for cpu_s, _ in sample)
    return {
        "began": round(span["began"], 1),
        "time_s": round(span["ended"] - span["began"], 2),
        "cpu_s": round(max(sampled_s, span["cpu_s"]), 2),
        "peak_mib": max((sum(mib for _, mib in sample) for sample in ours), default=None),
    }


def register(config):
    if path := os.environ.get("FERRY_COSTS"):
        config.pluginmanager.register(Spans())
        if not hasattr(config, "workerinput"):
            config.pluginmanager.register(Recorder(Path(path).resolve()))
