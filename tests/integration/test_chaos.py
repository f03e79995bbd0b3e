"""A minute of tests/lab/chaos/README.md."""

import json
import shutil
import subprocess
import sys

import pytest

from tests.lab import system


@pytest.mark.long
def test_a_minute_of_chaos(tmp_path):
    path, records = tmp_path / "report.json", tmp_path / "records"
    command = [
        sys.executable,
        "-m",
        "tests.lab",
        "chaos",
        "--minutes=1",
        "--seed=1",
        f"--report={path}",
        f"--keep={records}",
    ]
    done = subprocess.run(command, cwd=system.REPOSITORY, capture_output=True, text=True)
    assert done.returncode == 0, f"{done.stderr}{done.stdout}The records are in {records}."
    report = json.loads(path.read_text())
    assert report["migrations"]["verified"] >= 50 and report["faults"]["total"] >= 30
    assert report["false_reports"] >= 10
    assert report["rolls"]["total"] and report["flashes"]["total"]
    assert report["hosts_seen_safe"] and {"c0", "r0h0"} <= report["quarters"].keys()
    shutil.rmtree(records)
