"""Keeps one thread of a process waiting for a core, as a busy machine does now and then."""

import os
import subprocess
import sys

import own_core

sys.path.insert(0, os.getcwd())

CORE = own_core.take()
_BUSY = "import time\nprint(flush=True)\nend = time.time() + 3\nwhile time.time() < end: pass"


class _InOurSession(subprocess.Popen):
    """The kernel shares a core between sessions first, which would undo the queue."""

    def __init__(self, *arguments, **keys):
        super().__init__(*arguments, **keys | {"start_new_session": False})


subprocess.Popen = _InOurSession


def starve(thread):
    """For the next three seconds, that thread is last in the queue of one busy core."""
    hogs = [
        subprocess.Popen([sys.executable, "-c", _BUSY], stdout=subprocess.PIPE) for _ in range(8)
    ]
    for hog in hogs:
        hog.stdout.readline()
        os.sched_setaffinity(hog.pid, CORE)
    os.sched_setaffinity(thread, CORE)
    os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
