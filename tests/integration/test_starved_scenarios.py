"""Scenarios beside a neighbour that fills fresh memory on every core, at the worst moment.

That is what a large scenario does as it boots its guests. test_scenarios.py keeps such neighbours
apart, so here their load is part of the scene. Nothing else may run beside these tests.
"""

import json
import os
import subprocess
import sys
import time

import pytest

from tests.lab import system
from tests.lab.plan import placement

FILLED_MIB = 16 * 1024
BURST_S = 10  # at least; scenarios once failed in bursts of 8 and 10 s
FILL = "import mmap; mmap.mmap(-1, {} << 20, mmap.MAP_SHARED | mmap.MAP_POPULATE)"


def fill_fresh_memory():
    cores = len(os.sched_getaffinity(0))
    command = [sys.executable, "-c", FILL.format(FILLED_MIB // cores)]
    began = time.monotonic()
    while time.monotonic() < began + BURST_S:
        fillers = [subprocess.Popen(command) for _ in range(cores)]
        assert not any([filler.wait() for filler in fillers])
    print(f"the neighbour took {time.monotonic() - began:.1f} s")


@pytest.mark.long
@pytest.mark.parametrize(
    "name, mode, cue, after_s",
    [
        ("storm-thinnest", "postcopy", "switch_reboot", 4),  # as the switch comes back
        ("storm-thinnest", "hybrid", "switch_reboot", 4),
        ("busy-network", "postcopy", "guests to move", 1),
    ],
)
def test_beside_a_neighbour_that_fills_memory(name, mode, cue, after_s, tmp_path):
    if placement.memory_available_mib() < 2 * FILLED_MIB:
        pytest.skip(f"needs {2 * FILLED_MIB // 1024} GiB of memory")
    command = [sys.executable, "-m", "tests.lab", "run", f"scenarios/{name}.json", "--mode", mode]
    command += ["--report", report := tmp_path / "report.json"]
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, cwd=system.REPOSITORY, **streams) as lab:
        assert any(cue in line for line in lab.stdout), f"the lab never said '{cue}'"
        time.sleep(after_s)
        assert lab.poll() is None, "the run ended before its neighbour came"
        fill_fresh_memory()
        print(lab.stdout.read())
    assert json.loads(report.read_text())["violations"] == [] and lab.returncode == 0
