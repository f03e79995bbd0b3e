"""Runs the scenes of journal/what-the-pacer-is-for.md under several variants, in turn. It needs root.

    PYTHONPATH=. python3 journal/experiments/precopy_trials.py SCENE[,SCENE...] NAME[:KEY=VALUE,...] ...

Each key goes into the environment after FERRY_X_, for precopy-under-tcp.patch.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]
CALM = {"pattern": "zipf", "write_percent": 30, "accesses_per_s": 500}
IDLE = {"pattern": "uniform", "write_percent": 0, "accesses_per_s": 100}


def one_guest(mib: int, mbit: int, workload: Json | None, flows: int = 0, **fleet: int) -> Json:
    made: Json = json.loads(Path("scenarios/big-guest.json").read_text())
    made["fleet"] |= {"host_link_mbit": mbit, "host_memory_mib": mib + 1024} | fleet
    if flows:
        made["fleet"]["cross_traffic"] = [{"from": "r0h0", "to": "r0h1", "flows": flows}]
    made["guests"][0] |= {"memory_mib": mib} | ({"workload": workload} if workload else {})
    made["job"]["warmup_s"], made["timeout_s"] = 1, 120
    return made


SCENES = {
    "main": json.loads(Path("scenarios/main-job.json").read_text()),
    "idle": one_guest(16384, 100000, IDLE),
    "busy": one_guest(16384, 100000, None),
    "4g": one_guest(2048, 4000, CALM),
    "stolen": one_guest(1024, 4000, CALM),
    "tenant25": one_guest(4096, 25000, CALM, flows=2),
    "tenants4g": one_guest(512, 4000, CALM, flows=4),
    "shallow": one_guest(256, 1000, CALM, flows=8),
    "deep": one_guest(256, 1000, CALM, flows=4, queue_ms=100),
    "far": one_guest(1024, 1000, CALM, round_trip_us=150000, queue_ms=75),
}


def run(name: str, settings: dict[str, str]) -> str:
    with tempfile.TemporaryDirectory() as folder:
        scene, written = Path(folder, "scene.json"), Path(folder, "report.json")
        scene.write_text(json.dumps(SCENES[name]))
        command = [sys.executable, "-m", "tests.lab", "run", f"{scene}", f"--report={written}"]
        command += ["--mode=hybrid", "--whole-handover", f"--keep={folder}/kept"]
        if name == "stolen":
            command = [sys.executable, "journal/experiments/stolen_cores.py", "4", *command]
        done = subprocess.run(command, env=os.environ | settings, capture_output=True, text=True)
        if done.returncode != 0:
            return f"FAILED {(done.stdout + done.stderr)[-160:]!r}"
        report = json.loads(written.read_text())
    figures = {
        "job": report["job_s"],
        "lost": report["lost_time_s"]["mean"],
        "black": report["blackout_ms"]["mean"],
        "cpu": report["agent_cpu_s_per_gib"],
        "res": report["reserve_cpu_s_per_gib"],
        "split": report["split_moves"],
        "share": report.get("cross_traffic_share"),
    }
    return " ".join(f"{key} {value:.4g}" for key, value in figures.items() if value)


for scene in sys.argv[1].split(","):
    for variant in sys.argv[2:]:
        label, _, pairs = variant.partition(":")
        given = dict(f"FERRY_X_{pair}".split("=") for pair in pairs.split(",") if pair)
        print(scene, label, run(scene, given), flush=True)
