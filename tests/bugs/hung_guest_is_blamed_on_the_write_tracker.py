"""A hung guest's hybrid move fails with `writes_untracked`, which points at its host's kernel.

Breaks P144. With `control` the guest is well.
"""

import os
import signal

from fleet import Fleet, main, until
from promise_scenes import CONTROL, moves


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    fleet.boot("db", "r0h0")
    if not CONTROL:
        os.kill(fleet.hosts["r0h0"].guests()[0][2], signal.SIGSTOP)
    fleet.post("jobs", kind="migrate", vm="db", mode="hybrid", must_fit=False)
    move = until(lambda: moves(fleet, "state=aborted,completed"), "a move's end", 50)[0]
    if move.get("cause") == "writes_untracked":
        return f"db hangs, and its move failed because {move['reason']}"


main(check)
