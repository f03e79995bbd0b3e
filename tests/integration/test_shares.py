"""A scenario split over several machines, which here are addresses on loopback."""

import json
import signal
import subprocess
import sys

import pytest

from tests.lab import sandbox, system
from tests.lab.records import Records
from tests.lab.timing import table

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


def run_shares(tmp_path, document, meanwhile=lambda shares, records: None):
    """Returns the report on the merged records, and each share's folder."""
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps(document))
    common = (scenario, "--machines", MACHINES, "--credentials", tmp_path / "credentials")
    folders = [tmp_path / f"records{index}" for index in range(3)]
    records = [Records(folder) for folder in folders]

    def start(index):
        own = ("--index", index, "--records", folders[index], "--disks", tmp_path / str(index))
        return lab("share", *common, *own, "--plain-tcp-s", 0.1)

    def all_recorded():
        moments = [line["moment"] for each in records for line in each.read("moments")]
        return moments.count("recorded") == len(folders)

    def run():
        system.run("ip", "link", "set", "lo", "up")
        shares = [start(index) for index in range(len(folders))]
        meanwhile(shares, records)
        system.wait_until(all_recorded, "every share", 180, every_s=0.5)
        for share in shares:
            share.terminate()
        assert [share.wait() for share in shares] == [0, 0, 0]

    assert lab("issue", *common).wait() == 0
    sandbox.run(run)
    assert lab("merge", *folders, "--into", tmp_path / "merged").wait() == 0
    status = lab("check", tmp_path / "merged", "--report", tmp_path / "report.json").wait()
    report = json.loads((tmp_path / "report.json").read_text())
    assert status == (0 if report["ok"] else 1)
    return report, folders


def test_three_shares_roll_a_fleet_and_their_merged_records_pass(tmp_path):
    report, folders = run_shares(tmp_path, SCENARIO)
    assert report["ok"]
    assert report["guests"]["verified"] == 12

    refused = lab("merge", *folders[:2], "--into", tmp_path / "partial")
    assert refused.wait() == 2


def test_shares_hand_guests_over_whole_if_the_job_says_so_and_tell_where_the_time_went(tmp_path):
    calm = {"count": 12, "memory_mib": 8, "workload": {"pattern": "idle"}}
    job = SCENARIO["job"] | {"mode": "hybrid", "whole_handover": True, "patch_s": 2}
    report, _ = run_shares(tmp_path, SCENARIO | {"guests": [calm], "job": job})
    assert report["ok"]
    assert report["whole_moves"] > 0
    printed = table.markdown(Records(tmp_path / "merged"))
    assert "the job over the limit" in printed
    assert "never" not in printed and "not measured" not in printed


def test_a_job_that_overruns_is_cancelled_and_no_share_takes_stock_while_guests_move(tmp_path):
    job = {"kind": "evacuate", "hosts": ["r0"], "bandwidth_mbit": 8, "max_in_flight": 1}
    overlong = {  # each move takes 8 s
        "fleet": {"racks": 3, "hosts_per_rack": 1, "host_memory_mib": 64, "controllers": 1},
        "guests": [{"count": 6, "memory_mib": 8, "workload": {"pattern": "idle"}, "on": ["r0"]}],
        "job": job | {"warmup_s": 0},
        "timeout_s": 4,
    }
    report, _ = run_shares(tmp_path, overlong)
    assert not report["ok"]
    assert (report["guests"]["verified"], report["guests"]["stranded"]) == (6, 0)
    cancels = [c for c in Records(tmp_path / "merged").read("calls") if "cancel" in c["path"]]
    assert cancels[-1]["status"] == 200
    assert sum(pair["moves"] for pair in report["pairs"]) < 6


def test_shares_that_are_asked_to_take_stock_in_mid_job_leave_whole_records(tmp_path):
    endless = {  # the move would take nine minutes
        "fleet": {"racks": 2, "hosts_per_rack": 1, "host_memory_mib": 128, "controllers": 1},
        "guests": [{"count": 1, "memory_mib": 64, "workload": {"pattern": "idle"}, "on": ["r0"]}],
        "job": {"kind": "evacuate", "hosts": ["r0"], "bandwidth_mbit": 1, "warmup_s": 0},
        "timeout_s": 900,
    }

    def cut_short(shares, records):
        events = lambda: [line.get("event") for line in records[1].read_log("r1h0")]
        system.wait_until(lambda: "started" in events(), "the handover", 180, every_s=0.2)
        system.wait_until(lambda: records[2].read("share"), "the share that has no host", 180)
        for share in shares:
            share.send_signal(signal.SIGUSR1)

    report, _ = run_shares(tmp_path, endless, cut_short)
    assert not report["ok"]
    assert report["guests"]["stranded"] == 1
    assert len(report["stolen_s"]) == 3
    (pair,) = report["pairs"]
    assert (pair["machines"], pair["moves"], pair["finished"]) == ([0, 1], 1, 0)
    assert pair["plain_tcp_mbit"] is not None
