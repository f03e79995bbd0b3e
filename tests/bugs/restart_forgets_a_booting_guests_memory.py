"""An agent that restarts while a guest with huge_pages boots gives that guest's memory to another. It then fails.

Breaks P143 and P11. The host's tmpfs has room for either guest, and not for both. The first guest's process is paused
only to make its boot last, as a large guest's does. `control` leaves the restart out, and the move is refused with no_memory.
In the form `overcommit`, the host has that setting, and neither guest has huge_pages.

Cause: Guest::owe_room_until_attached owes nothing for a guest with huge_pages, and reserve_holes waits until it runs.
"""

import os
import signal
import sys

from admitted_rig import CONTROL, say, state_of
from fleet import Fleet, main, until

from tests.lab import system

IS_SPARSE = "overcommit" in sys.argv


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=2048, overcommit=IS_SPARSE)
    other, host = fleet.hosts.values()
    system.mount("tmpfs", host.huge_dir, "huge=always,size=1100m")
    system.mount("tmpfs", host.run_dir / "small_images", "size=1100m")
    fleet.start()
    kind = {"huge_pages": not IS_SPARSE}
    fleet.boot("mover", other.name, 256, 1, kind)
    workload = {"seed": 7, "accesses_per_s": 200}
    fleet.post("vms", id="new", host=host.name, memory_mib=1024, vcpus=1, workload=workload, **kind)
    ((_, _, pid),) = until(host.guests, "its process", 60, 0.001)
    (folder,) = host.images()
    taken_mib = lambda: (folder / "ferry-image").stat().st_blocks / 2048
    until(taken_mib, "its first pages", 60, 0.001)
    os.kill(pid, signal.SIGSTOP)
    assert taken_mib() < 700
    if not CONTROL:
        host.restart()
        until(host.ask, "the new agent", 60)

    fleet.post("jobs", kind="migrate", vm="mover", destination=host.name)
    moves = lambda: fleet.get("migrations?vm=mover")["items"]
    is_decided = lambda move: move["state"] == "completed" or move.get("cause") == "no_memory"
    move = until(lambda: next(filter(is_decided, moves()), None), "the move's end", 60)
    os.kill(pid, signal.SIGCONT)
    until(lambda: state_of(fleet, "new") in ("running", "failed", "lost"), "the boot's end", 60)
    new = fleet.get("vms/new")
    say(move["state"], move.get("reason"), new["state"])
    if new["state"] != "running":
        return (
            f"a move ({move['state']}) took the memory that was promised to a booting guest, "
            f"which is now {new['state']}: {new['reason']}"
        )


main(check)
