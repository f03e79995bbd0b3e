"""With `--max-in-flight 1` and three cells, three moves run at once.

Breaks controller.md:31 ("the ceiling on migrations in the whole fleet"). A job's ceiling that is lower than the number of cells makes them take turns; the fleet's does not.
Cause: share_out (src/programs/controller/jobs/shares.cc:9) gives every cell at least 1, and share_of_fleet (cells/cell_worker.cc:22) uses that as it is.
With `control` the ceiling is 3.
"""

from promise_scenes import *


def check():
    ceiling = 3 if CONTROL else 1
    fleet = Fleet(racks=3, racks_per_cell=1, flags={"max-in-flight": ceiling})
    fleet.start()
    for number in range(6):
        fleet.boot(f"vm{number}", f"r{number % 3}h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0", "r2h0"], bandwidth_mbit=50)[
        "id"
    ]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job", 90)
    if most_at_once(fleet) > ceiling:
        return f"with --max-in-flight {ceiling}, the agents' logs show {most_at_once(fleet)} moves at once"


main(check)
