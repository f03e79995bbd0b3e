"""Gives a scene a core that no other scene on this machine has loaded on purpose."""

import fcntl
import os
import random
import time


def take():
    """A set of one core, held until this process ends. Call it before entering a sandbox."""
    cores = list(os.sched_getaffinity(0))
    while True:
        core = random.choice(cores)
        lock = os.open(f"/sys/devices/system/cpu/cpu{core}", os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return {core}
        except BlockingIOError:
            os.close(lock)
            time.sleep(0.1)
