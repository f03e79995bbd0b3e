"""Runs a lab whose agents and delay line each stand still for half of the time.

    python3 journal/experiments/with_stalls.py LONGEST_MS python3 -m tests.lab run ...

That is what an overloaded machine does to them, but it can be repeated, and leaves CPU to spare.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

STALLED = ("ferry-agent", "ferry-delay-lin")  # the kernel keeps 15 letters of a name


def descendants(pid: int) -> Iterator[tuple[int, str]]:
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, children.read_text().split()):
                yield child, Path(f"/proc/{child}/comm").read_text().strip()
                yield from descendants(child)


def find_processes() -> None:
    """On a thread of its own, since /proc can take a second to read."""
    while True:
        for pid, name in descendants(lab.pid):
            if name in STALLED and pid not in turns:
                with contextlib.suppress(ProcessLookupError):
                    turns[pid] = os.pidfd_open(pid), 0, True
        time.sleep(3)


longest_s = float(sys.argv[1]) / 1000
lab = subprocess.Popen(sys.argv[2:])
# By process: its descriptor, when it next changes, and whether it runs.
turns: dict[int, tuple[int, float, bool]] = {}
threading.Thread(target=find_processes, daemon=True).start()
while lab.poll() is None:
    now = time.monotonic()
    for pid, (process, due, runs) in turns.copy().items():
        if now >= due:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(process, signal.SIGSTOP if runs else signal.SIGCONT)
            turns[pid] = process, now + random.uniform(0, longest_s), not runs
    time.sleep(0.002)
for process, _, _ in turns.copy().values():
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process, signal.SIGCONT)
sys.exit(lab.returncode)
