"""Runs a command on a few cores, each of which is taken away for 4 ms at a time, 40% of the time. It needs root.

    python3 journal/experiments/stolen_cores.py 4 ./dev lab run scenarios/one-guest-8gib.json
"""

import multiprocessing
import os
import random
import subprocess
import sys
import time


def steal(core):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        time.sleep(random.uniform(0, 0.012))
        until = time.monotonic() + 0.004
        while time.monotonic() < until:
            pass


cores = sorted(os.sched_getaffinity(0))[-int(sys.argv[1]) :]
for core in cores:
    multiprocessing.Process(target=steal, args=(core,), daemon=True).start()
os.sched_setaffinity(0, cores)
sys.exit(subprocess.call(sys.argv[2:]))
