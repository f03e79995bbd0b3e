"""Keeps what a failed test's sandboxes logged, and prints a line for it: at once, and again at the end."""

import hashlib
import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.lab import evidence

LONGEST_ERROR = 500


def folder_for(test):
    name = re.sub(r"[^\w.-]+", "-", test.rpartition("::")[2])[:100]
    digest = hashlib.sha256(test.encode()).hexdigest()[:6]
    return Path(tempfile.gettempdir(), f"ferry-failed-{name}{digest}-{os.getpid()}")


def first_error(text):
    """Without the frames of its traceback, apart from the innermost that is in a test."""
    frames = re.findall(r'File "[^"]*?((?:test_\w+|bugs/\w+)\.py)", line (\d+)', text)
    said = re.sub(r"(?m)^\w*\W*Traceback \(most.*\n(?: .*\n)*", "", text + "\n")
    place = f"{':'.join(frames[-1])}: " if frames else ""
    return place + " ".join(said.split())[:LONGEST_ERROR]


def summarize(error, output="", kept=None):
    facts, said = [first_error(error)], f"{error}\n{output}"
    if seed := re.search(r"(?<![\"'])\bseed[ =:]+(\d+)", said):  # not that of a guest's workload
        facts.append(f"seed {seed[1]}")
    labs = re.findall(r"the records are in (\S+)", said)
    if kept := kept or labs and labs[0]:
        facts.append(f"records in {kept}")
    return "; ".join(facts)


def describe(report):
    crash = getattr(report.longrepr, "reprcrash", None)
    error = crash.message if crash else report.longreprtext[-LONGEST_ERROR:]
    output = f"{report.capstdout}\n{report.capstderr}"
    return f"{report.nodeid} - {summarize(error, output, getattr(report, 'evidence', None))}"


def announce(failure):
    """As ninja does, so that `grep ^FAILED:` finds all that has failed in a run so far."""
    return f"\nFAILED: {failure}\n"


class Herald:
    """In the first process, which hears of every worker's tests."""

    def __init__(self, config):
        self._config = config

    @pytest.hookimpl(trylast=True)  # after the test's letter
    def pytest_runtest_logreport(self, report):
        terminal = self._config.pluginmanager.get_plugin("terminalreporter")
        if report.failed and terminal:
            terminal.write(announce(describe(report)), flush=True)


class Failures:
    def pytest_runtest_logstart(self, nodeid):
        self._folder, self._has_failed = folder_for(nodeid), False
        os.environ[evidence.VARIABLE] = str(self._folder)

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)  # so that it sees the last word on an xfail
    def pytest_runtest_makereport(self, call):
        report = (yield).get_result()
        self._has_failed |= report.failed
        if report.failed and self._folder.exists():
            report.evidence = str(self._folder)
        if call.when == "teardown" and not self._has_failed:
            shutil.rmtree(self._folder, ignore_errors=True)

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)  # so that these lines come last
    def pytest_terminal_summary(self, terminalreporter):
        yield
        for kind in ("error", "failed"):
            for report in terminalreporter.stats.get(kind, []):
                terminalreporter.write_line(f"{kind.upper()} {describe(report)}")


def register(config):
    config.pluginmanager.register(Failures())
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(Herald(config))
