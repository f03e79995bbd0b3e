"""One round of journal/measurements-of-0.5.md. It needs root, and a built tree of 3ba5b251.

    PYTHONPATH=. FERRY_BIN=$PWD/build/release/bin python3 journal/experiments/measure_0_5.py large|small ROUND OLD_TREE

"large" prints rows of bench.csv, less the date, the processor and the commit.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Callable

from bench import results
from bench.cases import CASES, OLDER, Case, Trial

Json = dict[str, Any]
CALM = {"pattern": "zipf", "write_percent": 30, "accesses_per_s": 500}
IDLE = CASES["idle-16gib-100g"]
BUSY = replace(IDLE, name="busy-16gib-100g", guest={"memory_mib": 16384})


def calm(name: str, mib: int, mbit: int, flows: int, **more: int) -> Case:
    fleet: Json = {"host_link_mbit": mbit, "host_memory_mib": mib + 1024} | more
    if flows:
        fleet["cross_traffic"] = [{"from": "r0h0", "to": "r0h1", "flows": flows}]
    guest = {"memory_mib": mib, "workload": CALM}
    return Case(name, "", "", scenario="big-guest", fleet=fleet, guest=guest)


SLOW = (
    calm("far", 1024, 1000, 0, round_trip_us=150000, queue_ms=75),
    calm("1g-1", 384, 1000, 1),
    calm("1g-8", 192, 1000, 8),
    calm("1g-4-deep", 256, 1000, 4, queue_ms=100),
)
FAST = (
    calm("4g-4-deep", 768, 4000, 4, queue_ms=100),
    calm("25g-2", 4096, 25000, 2),
    calm("10g-4", 2048, 10000, 4),
)


def in_turn(*systems: str) -> tuple[str, ...]:
    return systems[:: -1 if int(sys.argv[2]) % 2 else 1]


def stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def run(case: Case, system: str) -> Json:
    old = Path(sys.argv[3]).resolve() if system in OLDER else None
    trial = Trial(case, system, int(sys.argv[2]), old)
    try:
        found: Json = trial.run()
    except Exception as error:  # the other runs must go on
        found = {"violations": repr(error)}
    named = {"case": case.name, "system": system, "seed": trial.seed, "alone": 1}
    return found | named | {"violations": found.get("violations", "")[:120]}


def print_row(case: Case, system: str) -> None:
    before = stolen_s()
    row = results.append("/tmp/measure_0_5.csv", run(case, system)).strip().lstrip(",")
    print(row, f"#{stolen_s() - before:.0f}", flush=True)  # the core-seconds that were stolen


def print_scene(case: Case, system: str) -> None:
    found = run(case, system)
    keys = "job_s", "lost_time_s.mean", "cross_traffic_share"
    figures = " ".join(f"{found[key]:.3g}" for key in keys if found.get(key) is not None)
    print(f"{case.name} {system[:3]} {figures} {found['violations']}".strip(), flush=True)


def brief(value: Any) -> str:
    if isinstance(value, (dict, list)):
        return f"[{' '.join(map(brief, value.values() if isinstance(value, dict) else value))}]"
    return f"{value:.4g}" if isinstance(value, float) else str(value)[:40]


def benchmark(words: str, after_s: float = 0) -> None:
    time.sleep(after_s)
    command = ["timeout", "-k5", "200", sys.executable, "-m", *f"bench.{words}".split()]
    done = subprocess.run(command, capture_output=True, text=True)
    lines = [line for line in done.stdout.splitlines() if line[:1] != "|"]
    lines = [brief(json.loads(line)) if line[:1] == "{" else line[:130] for line in lines]
    if done.returncode:
        lines.append(f"{words[:20]} FAILED {done.returncode} {done.stderr[-140:]!r}")
    print("\n".join(lines), flush=True)


def side_by_side(*work: Callable[[], None]) -> None:
    with ThreadPoolExecutor(len(work)) as pool:
        for each in [pool.submit(each) for each in work]:
            each.result()


def large() -> None:
    for system in in_turn("iperf3-8", "0.4-hybrid", "hybrid", "qemu10-tls"):
        print_row(IDLE, system)
    for system in in_turn("0.4-hybrid", "hybrid"):
        print_row(BUSY, system)
    for system in in_turn("0.4-hybrid", "hybrid") + in_turn("0.4", "ferry"):
        print_row(CASES["main-job"], system)


def slow_scenes() -> None:
    for system in in_turn("0.4-hybrid", "hybrid"):
        side_by_side(*(partial(print_scene, case, system) for case in SLOW))


def first_moves(way: str) -> None:
    benchmark(f"first_move cut none --runs 1 --ways {way}")


def small() -> None:
    disks = "local_disks --rounds 1 --cases"
    sparse = "--systems ferry --disk-mib 1048576 --data-mib 128"
    side_by_side(slow_scenes, partial(benchmark, f"{disks} shared,calm,calm {sparse}"))
    side_by_side(
        partial(benchmark, "first_weekend --runs 1"),
        *(partial(first_moves, way) for way in ("ferry", "virsh")),
        partial(benchmark, f"{disks} cut --systems virsh"),
        partial(benchmark, f"{disks} cut --systems ferry", after_s=20),  # they share a disk
    )
    for case in FAST:
        for system in in_turn("0.4-hybrid", "hybrid"):
            print_scene(case, system)


if __name__ == "__main__":
    began = time.time()
    {"large": large, "small": small}[sys.argv[1]]()
    print(f"{time.time() - began:.0f} s, load {os.getloadavg()[1]:.0f}")
