"""A guest stands still for 12 s in its move, and the move, its job and the job's report all show a few milliseconds of stall.

The move is hybrid with a whole handover, as by default. Its source's agent crashes once it has stopped the guest, before the commit,
and is away for 12 s. With `control` the agent is frozen for as long, and does not restart.
"""

import time

from admitted_rig import CONTROL, HeldFleet
from fleet import main, until


def check():
    fleet = HeldFleet(["residue"], host_link_mbit=200)
    fleet.controllers["c0"].whole_handover = True
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform", accesses_per_s=100)
    job = fleet.move("vm", "r1h0", mode="hybrid")
    fault = fleet.fault("pause" if CONTROL else "crash", "r0h0")
    fleet.release()
    time.sleep(12)
    fault.end()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job's end", 90)
    time.sleep(3)
    runs = sorted(
        (run for life in fleet.lives_of("vm") for run in life.runs), key=lambda r: r.start
    )
    stopped_s = sum(later.start - run.stop for run, later in zip(runs, runs[1:]))
    at_most_s = sum(move["stall_at_most_s"] for move in fleet.get("migrations")["items"])
    reported_s = fleet.get(f"vms?job={job}")["items"][0]["in_job"]["stall_s"]
    if min(at_most_s, reported_s) < stopped_s - 1:
        return (
            f"by its own record the guest was stopped for {stopped_s:.1f} s, but the job's report has "
            f"{reported_s:.3f} s of stall, and its moves' stall_at_most_s is {at_most_s:.3f} s"
        )


# In about one run of four the new agent keeps the stop, so a run that passes is repeated.
for tries_left in reversed(range(1 if CONTROL else 4)):
    try:
        main(check)
    except SystemExit as end:
        if end.code or not tries_left:
            raise
