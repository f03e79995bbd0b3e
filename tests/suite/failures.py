"""Keeps what a failed test's sandboxes logged, and ends the output with one line for each failure."""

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


def describe(report):
    crash = getattr(report.longrepr, "reprcrash", None)
    error = crash.message if crash else report.longreprtext[-LONGEST_ERROR:]
    facts = [first_error(error)]
    said = "\n".join([error, report.capstdout, report.capstderr])
    if seed := re.search(r"(?<![\"'])\bseed[ =:]+(\d+)", said):  # not that of a guest's workload
        facts.append(f"seed {seed[1]}")
    labs = re.findall(r"the records are in (\S+)", said)
    if kept := getattr(report, "evidence", None) or labs and labs[0]:
        facts.append(f"records in {kept}")
    return f"{report.nodeid} - {'; '.join(facts)}"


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
