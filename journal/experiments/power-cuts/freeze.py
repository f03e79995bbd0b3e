"""Stops this machine's share at a step of a move with a disk, so that its power can be cut there.

    freeze.py SHARE_PID DISKS RECORDS STEP DELAY_MS PATIENCE_S

STEP is the state that some mark has just taken, or an event in an agent's log about such a move.
"""

import contextlib
import json
import os
import signal
import sys
import time
from pathlib import Path

from marks import STATES, read_marks

share, disks, records = int(sys.argv[1]), Path(sys.argv[2]), Path(sys.argv[3])
step, delay_s, patience_s = sys.argv[4], float(sys.argv[5]) / 1000, float(sys.argv[6])
pools = {pool: {} for pool in disks.glob("*.pool")}


def family(pid):
    yield pid
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from family(int(child))


def name_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text().strip()


def changed_marks():
    for pool, seen in pools.items():
        before = dict(seen)
        for copy, state in read_marks(pool, seen).items():
            # A guest's first copy is CURRENT without a move.
            is_move = state != "CURRENT" or before.get(copy) == "ARRIVING"
            if state == step and before.get(copy) != state and is_move:
                yield f"{pool.stem} {copy}"


def logged_events():
    for name, log in logs.items():
        for line in log.readlines():
            if f'"event":"{step}"' in line and line.endswith("\n"):
                move = json.loads(line)["migration"]
                marks = (disks / f"{name}.pool").glob("*/mark")
                if any(move.encode() in mark.read_bytes() for mark in marks):
                    yield f"{name} {move}"


def stop(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)


logs = {pool.stem: open(records / "logs" / f"{pool.stem}.log") for pool in pools}
for log in logs.values():
    log.seek(0, os.SEEK_END)
look = changed_marks if step in STATES.values() else logged_events
list(look())
hit, agents, listed_at, deadline = None, [], 0, time.time() + patience_s
while not hit and time.time() < deadline:
    if time.time() > listed_at + 1:
        agents = [pid for pid in family(share) if name_of(pid) == "ferry-agent"]
        listed_at = time.time()
        list(look())  # what happened meanwhile is too long ago
    hit = next(look(), None)
time.sleep(delay_s)
began = time.time()
stop(agents)
stop(list(family(share)))
frozen = time.time()

# The control: this write is not synced, so a true loss of power undoes it.
with open(disks / "canary", "r+") as canary:
    canary.write("unsynced")
line = {"time": began, "frozen": frozen, "step": step, "delay_ms": delay_s * 1000, "hit": hit}
with open(records / "cuts.jsonl", "a") as cuts:
    print(json.dumps(line), file=cuts)
