"""A scenario split over several machines, which here are addresses on loopback."""

import json
import subprocess
import sys

import pytest

from tests.lab import sandbox, system
from tests.lab.records import Records

pytestmark = pytest.mark.parallel

MACHINES = "127.0.0.1,127.0.0.2,127.0.0.3"
SCENARIO = {
    "fleet": {"racks": 3, "hosts_per_rack": 2, "host_memory_mib": 64},
    "guests": [{"count": 12, "memory_mib": 8, "huge_pages": False}],
    "job": {"kind": "rolling", "hosts": ["all"], "patch_s": 0.5, "warmup_s": 0},
    "timeout_s": 120,
}


def lab(*arguments):
    return subprocess.Popen([sys.executable, "-m", "tests.lab", *map(str, arguments)])


def test_three_shares_roll_a_fleet_and_their_merged_records_pass(tmp_path):
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps(SCENARIO))
    common = (scenario, "--machines", MACHINES, "--credentials", tmp_path / "credentials")
    folders = [tmp_path / f"records{index}" for index in range(3)]

    def all_recorded():
        moments = [line["moment"] for folder in folders for line in Records(folder).read("moments")]
        return moments.count("recorded") == len(folders)

    def run_shares():
        system.run("ip", "link", "set", "lo", "up")
        shares = [
            lab("share", *common, "--index", i, "--records", folder, "--disks", tmp_path / str(i))
            for i, folder in enumerate(folders)
        ]
        system.wait_until(all_recorded, "every share", 180, every_s=0.5)
        for share in shares:
            share.terminate()
        assert [share.wait() for share in shares] == [0, 0, 0]

    assert lab("issue", *common).wait() == 0
    sandbox.run(run_shares)
    assert lab("merge", *folders, "--into", tmp_path / "merged").wait() == 0
    assert lab("check", tmp_path / "merged", "--report", tmp_path / "report.json").wait() == 0
    assert json.loads((tmp_path / "report.json").read_text())["guests"]["verified"] == 12

    refused = lab("merge", *folders[:2], "--into", tmp_path / "partial")
    assert refused.wait() == 2
