#!/usr/bin/python3
"""Moves one guest of each size in the lab, in both modes, for the table in docs/planning.md.

Run it from the top of the tree, after `./dev build`. It needs 33 GiB.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

WORKLOAD = {"pattern": "zipf", "skew": 0.99, "write_percent": 30, "accesses_per_s": 3200}


def move(gib, mode, folder):
    scenario = {
        "fleet": {"racks": 1, "hosts_per_rack": 2, "host_memory_mib": 1024 * (gib + 1)}
        | {"host_link_mbit": 4000},
        "guests": [{"memory_mib": 1024 * gib, "vcpus": 2, "on": ["r0h0"], "workload": WORKLOAD}],
        "job": {"kind": "evacuate", "hosts": ["r0h0"], "mode": mode, "warmup_s": 10},
    }
    given, report = folder / "scenario.json", folder / "report.json"
    given.write_text(json.dumps(scenario))
    command = [sys.executable, "-m", "lab", "run", given, f"--report={report}"]
    subprocess.run(command, check=True, capture_output=True)
    return json.loads(report.read_text())


with tempfile.TemporaryDirectory() as name:
    print("mode, GiB, split s, stall s, faults, mean fault us")
    for mode in ("postcopy", "hybrid"):
        for gib in (1, 4, 16):
            found = move(gib, mode, Path(name))
            faults = found["fault_wait_us"]
            figures = [found["split_s"]["mean"], found["stall_s"]["mean"]]
            print(mode, gib, *figures, faults["count"], faults["mean"], sep=", ", flush=True)
