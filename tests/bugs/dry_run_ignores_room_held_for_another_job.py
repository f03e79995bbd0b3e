"""A dry run counts on room that the planner keeps for another job's guest, so a job that fits never moves.

Breaks Q77 and P160.

Scene: one host is spare, and an evacuation of a large guest waits for its notice. A second evacuation's dry run fits, and with no change in the fleet the job waits for that room.
With `control` there is no such job.
"""

from fleet import main
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet


def check():
    rules = {"policies": [{"name": "gold", "selector": "name=large", "notice_s": 3600}]}
    fleet = RolledFleet(racks=1, hosts_per_rack=3, host_memory_mib=32, rules=rules)
    fleet.start()
    fleet.boot("large", "r0h0", 24)
    fleet.boot("small", "r0h1", 12)
    if not CONTROL:
        fleet.job("evacuate", hosts=["r0h0"])
    plan = fleet.post("jobs", kind="evacuate", hosts=["r0h1"], dry_run=True)
    if not plan["fits"]:
        return say(plan["unplaced"])
    job = fleet.job("evacuate", hosts=["r0h1"])
    if fleet.outcome(job, 15)["state"] != "completed":
        return f"the dry run fitted, and the job is {fleet.story(job)}"


if __name__ == "__main__":
    main(check)
