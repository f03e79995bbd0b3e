"""Two agents with twenty moves between them get a twentieth of a core each, and their streams hang.

That is one pair of scenarios/in-flight-2000.json on a machine that is far too small for it. The
agents share one core with loops that never sleep. Linux divides it equally among sessions, and each
of them has its own. PARTS is the number of those. With `cut`, the path is cut and then heals.
"""

import os
import subprocess
import sys
import time

import own_core
from fleet import MODE, main, within

from tests.integration.rigs.agents import Agents

MOVES = 20
PARTS = int(os.environ.get("PARTS", 20))
WATCH_S = 30
CORE = own_core.take()


def starve(hosts):
    for _ in range(PARTS - len(hosts)):
        loop = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
        os.sched_setaffinity(loop.pid, CORE)
    for host in hosts:
        for thread in os.listdir(f"/proc/{host.process.pid}/task"):
            os.sched_setaffinity(int(thread), CORE)


def check():
    bed = Agents(link_mbit=100)
    vms = [bed.boot(32, vcpus=1, write_percent=30, accesses_per_s=20) for _ in range(MOVES)]
    moves = [bed.move(vm, mode=MODE.upper()) for vm in vms]
    for move in moves:
        move.wait("flowing")
    starve((bed.a, bed.b))
    time.sleep(3)
    if "cut" in sys.argv:
        cut = bed.fault("cut", moves[0].path)
        time.sleep(10)  # longer than any channel may be silent
        began = time.time()
        cut.end()
    else:
        began = time.time()
        bed.fault("hang", moves[0].path)

    def resumed(move):
        lines = move.lines("flowing")
        broken = max(line["epoch"] for line in lines if line["time"] <= began)
        return [line["time"] for line in lines if line["epoch"] > broken]

    within(WATCH_S, lambda: all(map(resumed, moves)))
    took = sorted(round(min(resumed(move), default=time.time()) - began, 1) for move in moves)
    print(f"from {began}: {took}", file=sys.stderr)
    if late := [seconds for seconds in took if seconds > 10]:
        return f"{len(late)} of {MOVES} moves resumed late, the last after {late[-1]} s"


main(check)
