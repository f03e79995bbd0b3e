"""The lab's commands as a person meets them: exit codes, Ctrl-C, and a fleet that stays up."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.integration.rigs.programs import ROOT, ferry, wait_until

SMALL = {
    "fleet": {"racks": 2, "hosts_per_rack": 1, "host_memory_mib": 256, "host_link_mbit": 400},
    "guests": [{"count": 2, "memory_mib": 64, "on": ["r0"]}],
    "job": {"kind": "evacuate", "hosts": ["r0"], "warmup_s": 0},
    "timeout_s": 60,
}
LAB = [sys.executable, "-m", "tests.lab"]


@pytest.fixture
def scenario(tmp_path):
    def write(**changes):
        tmp_path.joinpath("scenario.json").write_text(json.dumps(SMALL | changes))
        return tmp_path / "scenario.json"

    return write


def lab(*arguments, code=0):
    done = subprocess.run([*LAB, *arguments], cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == code, done.stderr + done.stdout
    return done


def processes_with(variable):
    """Every process of a lab inherits the environment of its command."""
    found = []
    for path in Path("/proc").glob("[0-9]*/environ"):
        try:
            found += [path] * (variable.encode() in path.read_bytes())
        except OSError:
            continue
    return found


def test_what_cannot_run_exits_with_2(scenario):
    assert "unknown key 'flet'" in lab("run", scenario(flet={}), code=2).stderr
    fleet = SMALL["fleet"] | {"host_memory_mib": 1 << 30}
    too_big = scenario(fleet=fleet, guests=[{"memory_mib": 1 << 30}])
    assert "GiB of memory" in lab("run", too_big, code=2).stderr


def test_a_failed_expectation_exits_with_1_and_the_records_say_so_again(scenario, tmp_path):
    never = {"when": {"phase": "finish", "nth": 3}, "do": "reset", "target": "migration"}
    report, kept = tmp_path / "report.json", tmp_path / "kept"
    lab("run", scenario(faults=[never]), "--report", report, "--keep", kept, code=1)
    first = json.loads(report.read_text())
    assert first["violations"] == ["fault 0 (reset) never fired"]
    assert first["guests"]["verified"] == 2
    lab("check", kept, "--report", report, code=1)
    assert json.loads(report.read_text()) == first


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=lambda number: number.name)
def test_an_interrupted_run_leaves_no_process(scenario, tmp_path, number):
    command, marked = [*LAB, "run", scenario()], os.environ | {"MARK": str(tmp_path)}
    with subprocess.Popen(command, cwd=ROOT, env=marked, stderr=subprocess.PIPE, text=True) as run:
        assert any("guests to move" in line for line in run.stderr)
        assert len(processes_with(f"MARK={tmp_path}")) > 8
        run.send_signal(number)
    wait_until(lambda: not processes_with(f"MARK={tmp_path}"), "all of it is gone", 10)


def test_a_standing_fleet_serves_the_cli_through_faults_made_by_hand(scenario):
    name = ["--name", f"test{os.getpid()}"]
    config = lab("up", scenario(), *name).stdout.strip().rpartition("FERRY_CONFIG=")[2]

    def reachable():
        return ferry("--config", config, "hosts", "show", "r1h0", "-o", "json").stdout

    try:
        assert "up already" in lab("up", scenario(), *name, code=2).stderr
        assert "no migration" in lab("fault", "cut", "migration", *name, code=2).stderr
        lab("fault", "switch_reboot", "r1", *name)
        wait_until(lambda: not json.loads(reachable())["reachable"], "the rack is missed")
        lab("fault", "heal", *name)
        wait_until(lambda: json.loads(reachable())["reachable"], "the rack is back")
        ferry("--config", config, "evacuate", "r0")
    finally:
        lab("down", *name)
    assert not Path(config).parent.exists()
