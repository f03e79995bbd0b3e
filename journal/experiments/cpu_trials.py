"""Runs the scenes of journal/cost-of-a-fetch.md under several variants, in turn. It needs root.

    python3 journal/experiments/cpu_trials.py SCENE ROUNDS NAME[:KEY=VALUE,...] ...

Each key goes into the environment, after FERRY_X_. The order is reversed in every other round.
`cpu` is both agents' seconds a GiB, less reserving. `all` is the time for which any core of the
machine was not idle, so it also has the guests, and what the kernel does from its timers.
"""

import bisect
import collections
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
MILD = {"pattern": "zipf", "skew": 1.05, "write_percent": 25, "accesses_per_s": 2000}
BUSY = {"pattern": "uniform", "write_percent": 100, "accesses_per_s": 0}


def guests(count: int, mib: int, on: str, workload: Json) -> Json:
    return {"count": count, "memory_mib": mib, "vcpus": 1, "on": [on], "workload": workload}


def scene(uplink_mbit: int, *groups: Json, **more: Any) -> Json:
    links = {"host_link_mbit": 4000, "rack_uplink_mbit": uplink_mbit, "controllers": 1}
    return {
        "name": "trial",
        "why": "A trial of the CPU.",
        "fleet": {"racks": 2, "hosts_per_rack": 2, "host_memory_mib": 4096} | links | more,
        "guests": groups,
        "job": {"kind": "evacuate", "hosts": ["r0"], "fill": True, "warmup_s": 1},
        "faults": [],
        "expect": {"lost": "none"},
        "timeout_s": 90,
    }


def big(gib: int, gbit: int) -> Json:
    made = json.loads(Path("scenarios/big-guest.json").read_text())
    made["fleet"]["host_link_mbit"], made["guests"][0]["memory_mib"] = 1000 * gbit, 1024 * gib
    made["job"]["warmup_s"] = 1
    return made


TENANT = [{"from": "r0h1", "to": "r1h1", "flows": 1}]
SCENES = {
    "rack": (scene(8000, guests(4, 1024, "r0", MILD), hosts_per_rack=4), "cpu all job lost"),
    "hosts": (scene(0, guests(4, 1024, "r0", MILD), hosts_per_rack=4), "cpu all job lost"),
    "main": (json.loads(Path("scenarios/main-job.json").read_text()), "cpu all job lost black"),
    "neighbour": (
        scene(4000, guests(1, 1536, "r0h0", {"pattern": "idle"}), guests(1, 256, "r0h1", BUSY)),
        "wait stall",
    ),
    "tenant": (scene(4000, guests(1, 768, "r0h0", MILD), cross_traffic=TENANT), "share cpu"),
    "25g": (big(32, 25), "cpu job lost black"),
    "100g": (big(32, 100), "cpu job lost black"),
}


def idle_s() -> float:
    return sum(map(int, Path("/proc/stat").read_text().split()[4:6])) / 100


def run(made: Json, settings: dict[str, str], folder: Path) -> Json:
    path, kept, written = folder / "scene.json", folder / "kept", folder / "report.json"
    path.write_text(json.dumps(made))
    lab = [sys.executable, "-m", "tests.lab", "run", f"{path}", "--mode=hybrid", "--whole-handover"]
    lab += [f"--keep={kept}", f"--report={written}"]
    process = subprocess.Popen(
        lab, env=os.environ | settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    idle = []
    while process.poll() is None:
        time.sleep(0.02)
        idle.append((time.time(), idle_s()))
    if process.returncode != 0:
        print("a run failed:", settings)
        return {}
    report = json.loads(written.read_text())
    lines = map(json.loads, (kept / "moments.jsonl").read_text().splitlines())
    moments = {line["moment"]: line["time"] for line in lines}
    start, end = (idle[bisect.bisect(idle, (moments[m],)) - 1] for m in ("job_start", "job_end"))
    busy_s = (end[0] - start[0]) * (os.cpu_count() or 1) - (end[1] - start[1])
    return {
        "cpu": report["agent_cpu_s_per_gib"] - report["reserve_cpu_s_per_gib"],
        "all": busy_s * 2**30 / report["page_bytes"] - report["reserve_cpu_s_per_gib"],
        "job": report["job_s"],
        "lost": report["lost_time_s"]["mean"] * 1000,
        "black": report["blackout_ms"]["mean"],
        "stall": report["stall_s"]["max"] * 1000,
        "wait": report["fault_wait_us"]["mean"],
        "share": report.get("cross_traffic_share"),
    }


def main(name: str, rounds: str, *variants: str) -> None:
    made, shown = SCENES[name]
    runs = collections.defaultdict(list)
    for number in range(int(rounds)):
        seeded = made | {"seed": random.randrange(10**6)}
        for variant in variants[:: -1 if number % 2 else 1]:
            label, _, pairs = variant.partition(":")
            settings = dict(f"FERRY_X_{pair}".split("=") for pair in pairs.split(",") if pair)
            with tempfile.TemporaryDirectory() as folder:
                runs[label].append(run(seeded, settings, Path(folder)))
    for label, found in runs.items():
        figures = ((key, [f"{run[key] or 0:.4g}" for run in found if run]) for key in shown.split())
        print(name, label, *(f"{key} {','.join(each)}" for key, each in figures), flush=True)


main(*sys.argv[1:])
