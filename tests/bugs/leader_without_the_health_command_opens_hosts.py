"""One controller lacks the health command that the others have. A roll is not held, and opens that cell's hosts unchecked.

Breaks P68, and runbook.md, Controllers' files differ: "Until then it holds any roll that needs that command".

Scene: the health command fails every host. The leader of the roll's cell has none, as after it was set up again from the shipped controller.toml.

Cause: `lacking_command` (jobs/jobs.cc) knows only of the commands that an earlier leader of this part of the roll had.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, controllers=3, flags={"patch-command": "true"})
    fleet.start()
    leader = until(fleet.leader, "a leader")
    other = next(one for one in fleet.controllers.values() if one.name != leader)
    other.flags["health-command"] = "false"
    other.restart()
    until(lambda: "health-command" in fleet.concerns(), "the concern", 60)
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=0)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    has_stopped = lambda job: job["state"] != "running" or "health-command" in job.get("held", "")
    until(lambda: has_stopped(shown()), "the roll to stop", 60)
    if within(3, lambda: shown()["hosts"].get("done")):
        return "the roll opened a host that had not passed the health command"


main(check)
