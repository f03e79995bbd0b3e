"""Runs the scenes of journal/precopy-by-loss.md under several variants, in turn. It needs root.

    PYTHONPATH=. python3 journal/experiments/transport_trials.py SEED SCENE[,SCENE...] NAME[:KEY=VALUE,...] ...

BIN names a folder of programs. Each other key goes into the environment after FERRY_X_, for
precopy-by-loss.patch. A scene that ends in /p runs in post-copy. KEEP=DIR keeps the records.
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
BUSY = {"pattern": "uniform", "write_percent": 30, "accesses_per_s": 2000}


def scenario(name: str, **fleet: int) -> Json:
    made: Json = json.loads(Path(f"scenarios/{name}.json").read_text())
    made["fleet"] |= fleet
    return made


def one_guest(
    mib: int, mbit: int, workload: Json | None, tenants: Json | None = None, **fleet: int
) -> Json:
    made = scenario("big-guest", host_link_mbit=mbit, host_memory_mib=mib + 1024, **fleet)
    if tenants:
        made["fleet"]["cross_traffic"] = [{"from": "r0h0", "to": "r0h1"} | tenants]
    made["guests"][0] |= {"memory_mib": mib} | ({"workload": workload} if workload else {})
    made["job"]["warmup_s"], made["timeout_s"] = 2 if tenants else 1, 120
    return made


SCENES = {
    "main": scenario("main-job"),
    "idle": one_guest(16384, 100000, IDLE),
    "busy": one_guest(16384, 100000, None),
    "25g": one_guest(8192, 25000, CALM),
    "4g": one_guest(2048, 4000, CALM),
    "1g-1": one_guest(384, 1000, CALM, {"flows": 1}),
    "1g-8": one_guest(192, 1000, CALM, {"flows": 8}),
    "1g-4-deep": one_guest(256, 1000, CALM, {"flows": 4}, queue_ms=100),
    "4g-4": one_guest(768, 4000, CALM, {"flows": 4}),
    "4g-4-deep": one_guest(768, 4000, CALM, {"flows": 4}, queue_ms=100),
    "10g-4": one_guest(2048, 10000, CALM, {"flows": 4}),
    "25g-2": one_guest(4096, 25000, CALM, {"flows": 2}),
    "on-off": one_guest(512, 200, BUSY, {"flows": 2, "on_s": 5, "off_s": 5}, queue_ms=400),
    "far": one_guest(1024, 1000, CALM, round_trip_us=150000, queue_ms=75),
    "50ms": one_guest(1024, 1000, CALM, round_trip_us=48000, queue_ms=25),
    "10ms": one_guest(2048, 4000, CALM, round_trip_us=10000),
    "lossy": scenario("lossy-link"),
    "far-crowd": scenario("storm-thinnest", round_trip_us=150000, queue_ms=150),
}


def run(seed: str, name: str, settings: dict[str, str]) -> str:
    with tempfile.TemporaryDirectory() as folder:
        scene, written = Path(folder, "scene.json"), Path(folder, "report.json")
        scene.write_text(json.dumps(SCENES[name.removesuffix("/p")]))
        command = [sys.executable, "-m", "tests.lab", "run", f"{scene}", f"--report={written}"]
        command += [f"--seed={seed}", f"--keep={settings.get('FERRY_X_KEEP', f'{folder}/kept')}"]
        is_split = name.endswith("/p")
        command += ["--mode=postcopy"] if is_split else ["--mode=hybrid", "--whole-handover"]
        if "FERRY_X_BIN" in settings:
            settings["FERRY_BIN"] = settings["FERRY_X_BIN"]
        done = subprocess.run(command, env=os.environ | settings, capture_output=True, text=True)
        if not written.exists():
            return f"FAILED {(done.stdout + done.stderr)[-160:]!r}"
        report = json.loads(written.read_text())
    figures = {
        "job": report["job_s"],
        "lost": report["lost_time_s"]["mean"],
        "calm": is_split and report["calm_stall_s"]["mean"],
        "cpu": report["agent_cpu_s_per_gib"],
        "res": report["reserve_cpu_s_per_gib"],
        "split": not is_split and report["split_moves"],
        "resume": report["resume_s"]["max"],
        "false": report["false_pauses"],
        "broken": len(report["violations"]),
        "share": report.get("cross_traffic_share"),
    }
    return " ".join(f"{key} {value:.3g}" for key, value in figures.items() if value)


for name in sys.argv[2].split(","):
    for variant in sys.argv[3:]:
        label, _, pairs = variant.partition(":")
        given = dict(f"FERRY_X_{pair}".split("=") for pair in pairs.split(",") if pair)
        print(name, label, run(sys.argv[1], name, given), flush=True)
