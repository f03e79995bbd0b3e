"""A small suite is run as ./dev test runs its stages."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.lab import system
from tests.suite.costs import cost_of
from tests.suite.sampler import PAGE_MIB, TICK_S, Process, usage_by_branch

pytestmark = pytest.mark.parallel

TESTS = """
import subprocess, sys, time
import pytest
from tests.lab import sandbox

def log_and_raise():
    (sandbox.ROOT / "history.jsonl").write_text("the evidence")
    print("seed 41")
    assert False, "the first error"

def test_a_store_fails():
    sandbox.run(log_and_raise)

@pytest.mark.xfail
def test_a_store_is_known_to_fail():
    sandbox.run(log_and_raise)

def test_a_store_works():
    burn = "import time\\nwhile time.process_time() < 1: pass"
    subprocess.run([sys.executable, "-c", burn], check=True)

def test_a_roll_is_left_out():
    assert False
"""


@pytest.mark.parametrize("workers", ["0", "2"])
def test_a_run_keeps_each_cost_and_only_the_records_of_failures(tmp_path, workers):
    (tmp_path / "test_small.py").write_text(TESTS)
    (tmp_path / "conftest.py").write_text("from tests.conftest import *")
    costs = tmp_path / "costs.jsonl"
    settings = {"FERRY_COSTS": costs, "TMPDIR": tmp_path, "PYTHONPATH": system.REPOSITORY}
    ours = {name: value for name, value in os.environ.items() if not name.startswith("PYTEST_")}
    done = subprocess.run(
        [sys.executable, "-m", "pytest", "-rN", "--area=store", "-n", workers, "test_small.py"],
        cwd=tmp_path,
        env=ours | settings,
        capture_output=True,
        text=True,
    )
    (line,) = re.findall(r"(?m)^FAILED .*", done.stdout)
    assert "test_a_store_fails - test_small.py:9: AssertionError: the first error" in line
    assert "; seed 41; " in line
    while_running = done.stdout.partition(" FAILURES ")[0]
    assert re.findall(r"(?m)^FAILED: (.*)", while_running) == [line.removeprefix("FAILED ")]
    assert list(tmp_path.glob("ferry-failed-*")) == [kept := Path(line.split()[-1])]
    assert [path.read_text() for path in kept.glob("*/history.jsonl")] == ["the evidence"]
    lines = [json.loads(line) for line in costs.read_text().splitlines()]
    assert sorted(line["outcome"] for line in lines) == ["failed", "passed", "skipped"]
    (works,) = [line for line in lines if line["outcome"] == "passed"]
    assert works["cpu_s"] >= 1 and works["time_s"] >= 1


def test_a_branch_has_the_cost_of_all_below_it_and_of_no_other():
    def process(parent, cpu_s, mib, born=b"1"):
        return Process(parent, born, round(cpu_s / TICK_S), round(mib / PAGE_MIB))

    root, worker, child, reused, other = range(-5, 0)
    before = {child: process(worker, 1, 0), reused: process(child, 9, 0)}
    now = {root: process(0, 0, 1), worker: process(root, 0, 10), other: process(root, 7, 500)}
    now |= {child: process(worker, 3, 20), reused: process(child, 1, 30, born=b"2")}
    usage = usage_by_branch(root, now, before)
    assert usage == {root: [0, 1], worker: [3, 60], other: [7, 500]}
    span = {"pid": worker, "began": 10, "ended": 13, "cpu_s": 0}
    cost = cost_of(span, [[time, usage] for time in (9, 10.5, 11.5, 12.5, 14)], root)
    assert (cost["time_s"], cost["cpu_s"], cost["peak_mib"]) == (3, 6, 60)
