"""A job of two cells has its max_in_flight lowered to 2 while one cell has three slow moves. The other cell goes on starting moves.

Breaks P57 and P61. With `control` the same hosts are one cell, and no move starts.
Cause: share_change (controller/jobs/job_parts.cc) gives each cell a share, and a cell counts only its own moves. For hosts down,
share_in_use_elsewhere (jobs/jobs.cc) takes off what other cells have beyond their shares. Nothing does that for moves.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, KeyedFleet, moves


def check():
    fleet = KeyedFleet(["half"], hosts_per_rack=6, racks_per_cell=2 if CONTROL else 1)
    fleet.start()
    hosts = [f"{rack}h{index}" for rack in ("r0", "r1") for index in range(3)]
    for host in hosts:
        for index in range(2):
            fleet.boot(f"{host}-{index}", host, 8)
    limits = {"max_in_flight": 6, "max_per_host": 1}
    job = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=hosts, **limits)["id"]
    until(lambda: len(fleet.held) == 6, "six moves", 60)
    fleet.post(job + "/change", max_in_flight=2)
    for hold in list(fleet.held):
        if hold.source.startswith("r1"):
            hold.release()
    until(lambda: fleet.get(job)["vms"]["moved"] == 3, "three moves to end", 60)
    if within(8, lambda: len(fleet.held) > 6):
        split = [one["vm"] for one in moves(fleet) if one["state"] not in ("completed", "aborted")]
        return f"after max_in_flight was lowered to 2, a new move began, and {split} are in flight"


main(check)
