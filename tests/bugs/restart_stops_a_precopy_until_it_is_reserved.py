"""After its destination's agent restarts, a pre-copy gets no page until all of its guest's memory is reserved.

Breaks promise 4 and P5. A small --cpu-budget makes the reservation last, as a large guest's does.
`control` resets the move's connections instead, and pages flow again at once.

Cause: Destination::on_reserving lets only a move at epoch 0 dial early.
"""

import time

from admitted_rig import CONTROL, say
from fleet import Fleet, main

MIB = 1024


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=MIB)
    destination = fleet.hosts["r0h1"]
    destination.flags |= {"cpu-budget": 0.2, "huge-dir": None}
    fleet.start()
    fleet.boot("vm", "r0h0", MIB, accesses_per_s=10)
    how = {"mode": "hybrid", "bandwidth_mbit": 50}
    fleet.post("jobs", kind="migrate", vm="vm", destination="r0h1", **how)
    fleet.feed.wait("flowing")
    start = None if CONTROL else destination.crash()
    (folder,) = destination.images()
    is_unfinished = (folder / "ferry-image").stat().st_blocks / 2048 < MIB / 2
    healed = time.time()
    start() if start else fleet.fault("reset", ("r0h0", "r0h1"))
    agreed = fleet.feed.wait("reconciled", 180, since=healed)["time"]
    waited = fleet.feed.wait("flowing", 60, since=agreed)["time"] - healed
    say(f"{waited:.1f} s")
    is_before = lambda line: healed < line["time"] <= agreed
    if waited > 10 or (is_unfinished and any(map(is_before, fleet.feed.find("prepared")))):
        return f"a pre-copy waited {waited:.0f} s for its reservation before it got its next page"


main(check)
