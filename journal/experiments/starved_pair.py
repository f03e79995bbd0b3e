"""Plain TCP, and then post-copy moves, over the same link of the lab. It needs root.

    taskset -c 4-7 python3 journal/experiments/stolen_cores_and_timers.py 50 \\
        python3 journal/experiments/starved_pair.py MOVES MBIT ROUND_TRIP_US

It prints both rates, the guests' mean wait for a page, and both agents' CPU seconds for each GiB.
"""

import json
import os
import subprocess
import sys
import time

sys.path.insert(0, os.getcwd())
from tests.integration.rigs.agents import Agents
from tests.lab import sandbox, system

WARM_S, MEASURED_S = 2, 4


def plain_tcp_mbit(bed: Agents) -> float:
    with system.inside(bed.b.name):
        server = subprocess.Popen(["iperf3", "-s", "-1"], stdout=subprocess.DEVNULL)
    time.sleep(0.3)
    address = bed.b.lane_address.partition(":")[0]
    with system.inside(bed.a.name):
        said = subprocess.check_output(f"iperf3 -c {address} -C cubic -P 4 -t 2 -J".split())
    server.wait()
    return float(json.loads(said)["end"]["sum_received"]["bits_per_second"]) / 1e6


def reading(bed: Agents) -> list[float]:
    report = bed.b.ask()
    stats = [open(f"/proc/{host.process.pid}/stat").read().split() for host in (bed.a, bed.b)]
    return [
        time.monotonic(),
        int(report["counters"]["page_bytes_received"]),
        int(report["counters"]["page_faults"]),
        sum(int(move.get("stall_us", 0)) for move in report["migrations"]),
        sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100,
    ]


def trial(moves: int, mbit: int, round_trip_us: int) -> str:
    delay = {"round_trip_us": round_trip_us, "jitter_us": 0.45 * round_trip_us}
    bed = Agents(link_mbit=mbit, hosts_per_rack=2, **delay)
    tcp = plain_tcp_mbit(bed)
    mib = mbit * (WARM_S + MEASURED_S) // 12 // moves * 2
    vms = [bed.boot(mib, vcpus=1, accesses_per_s=300) for _ in range(moves)]
    for move in [bed.move(vm) for vm in vms]:
        move.wait("started")
    time.sleep(WARM_S)
    before = reading(bed)
    time.sleep(MEASURED_S)
    seconds, received, faults, stall_us, cpu_s = (b - a for a, b in zip(before, reading(bed)))
    rate = received * 8 / seconds / 1e6
    return (
        f"tcp {tcp:.0f} ferry {rate:.0f} ratio {rate / tcp:.2f} "
        f"wait_ms {stall_us / faults / 1000:.2f} cpu {cpu_s / received * 2**30:.1f}"
    )


print(sandbox.run(lambda: trial(*map(int, sys.argv[1:]))))
