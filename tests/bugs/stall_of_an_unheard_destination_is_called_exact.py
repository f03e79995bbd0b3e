"""A guest waits 12 s for pages, and its job completes with "5 ms of stall", which `stall_at_most_s` gives as the most.

The leader can't hear the destination, which alone measures the stall, and the source reports the move's end.
With `control` the leader hears both hosts.
"""

import time

from admitted_rig import CONTROL
from fleet import Fleet, main, until


def check():
    fleet = Fleet(host_link_mbit=100)
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=500)
    job = fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0")["id"]
    until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 30)
    if not CONTROL:
        fleet.fault("cut", ("c0", "r1h0"))
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    time.sleep(12)
    cut.end()
    fleet.feed.wait("finished", timeout_s=60)
    time.sleep(3)
    waited_s = sum(end - start for life in fleet.lives_of("vm") for start, end in life.waits)
    (move,) = fleet.get("migrations")["items"]
    at_most_s = min(move["stall_at_most_s"], fleet.get(f"jobs/{job}")["stall_at_most_s"])
    if at_most_s < waited_s - 1:
        summary = [
            line
            for line in fleet.ferry(f"job watch {job} --timeout 3").text.splitlines()
            if "stall" in line
        ]
        return (
            f"by its own record the guest waited {waited_s:.1f} s, but stall_at_most_s is {at_most_s:.3f} "
            f"and figures_age_s is {move['figures_age_s']}: {' '.join(summary)}"
        )


main(check)
