"""Runs a command on a few cores, each of which is taken away for 4 ms at a time, 40% of the time. It needs root.

    python3 journal/experiments/stolen_cores.py 4 ./dev lab run scenarios/one-guest-8gib.json

STOLEN_MS sets another length.
"""

import multiprocessing
import os
import random
import subprocess
import sys
import time

STOLEN_S = float(os.environ.get("STOLEN_MS", 4)) / 1000


def steal(core):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        time.sleep(random.uniform(0, 3 * STOLEN_S))
        until = time.monotonic() + STOLEN_S
        while time.monotonic() < until:
            pass


cores = sorted(os.sched_getaffinity(0))[-int(sys.argv[1]) :]
for core in cores:
    multiprocessing.Process(target=steal, args=(core,), daemon=True).start()
os.sched_setaffinity(0, cores)
sys.exit(subprocess.call(sys.argv[2:]))
