"""A guest that has every page is refused for a slow load, though its source can't take it back. It is lost.

Breaks Q2, P155 and P92. The guest has arrived, and its new process pauses for 8 s.

    process   (default) its old process is killed, after a whole handover. Both images are then erased
    postcopy  the same, but it got its pages by post-copy while it loaded

`control` spares the source, so the guest goes back and runs there.
Cause: Destination::on_source_answered takes any frame, even a heartbeat, for proof that the source could resume the guest.
"""

import contextlib
import os
import signal
import sys

from admitted_rig import CONTROL, HeldFleet, pid_of, runs_on, state_of
from fleet import main, until, within

HOW = {"mode": "postcopy" if "postcopy" in sys.argv else "hybrid", "whole_handover_ms": 5000}


def check():
    fleet = HeldFleet(["handover"], racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="zipf", accesses_per_s=100)
    fleet.move("vm", "r0h1", **HOW)
    source, destination = fleet.hosts.values()
    old, new = (pid_of(fleet, host, "vm") for host in fleet.hosts)
    os.kill(new, signal.SIGSTOP)
    fleet.release()
    moves = lambda: destination.ask()["migrations"]
    until(lambda: int(moves()[0]["pages_missing"]) == 0, "every page to arrive")
    if not CONTROL:
        os.kill(old, signal.SIGKILL)
    within(8, lambda: all(move["state"] == "REFUSING" for move in moves()))
    with contextlib.suppress(ProcessLookupError):
        os.kill(new, signal.SIGCONT)
    runs = lambda host: fleet.processes_on(host) and runs_on(fleet, host, "vm")
    if within(15, lambda: any(map(runs, fleet.hosts))):
        return None
    (move,) = fleet.get("migrations?vm=vm")["items"]
    images = len(source.images() + destination.images())
    return (
        f"a guest that had every page on its destination never ran again: it is {state_of(fleet, 'vm')}, "
        f"{images} images are left, and its move is {move['state']} ({move.get('reason')})"
    )


main(check)
