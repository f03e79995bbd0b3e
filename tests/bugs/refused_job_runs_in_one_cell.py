"""A job is refused with 409, and runs all the same in one of its cells. Cancelling it then works, but often answers 404.

The controller that submits a roll dies when only cell0 has stored its part. Before the client's retry, another job takes a host
of cell1. The retry is refused at the rehearsal, which withdraws nothing, and the answer does not name the job that runs on.

Breaks: docs/reference/openapi.yaml:6-9 ("A 4xx changes nothing"; the loser of a race is at worst "left behind as cancelled"), cli.md:56.
Cause: api/submit_job.cc:96 (and 136, 140: a withdrawal skips cells whose answer was lost, and ignores its own failure);
jobs/job_parts.cc:141 with api/jobs.cc:54.
CONTROL=1 has no second job.
"""

from fleet import *


def check():
    fleet = Fleet(controllers=3, racks_per_cell=1)
    fleet.start()

    def leaders():
        names = [cell.get("leader") for cell in fleet.get("status")["cells"] if cell["available"]]
        return len(set(names)) == 2 and names

    first, second = until(leaders, "the cells to have different leaders", 60)
    (third,) = set(fleet.controllers) - {first, second}
    everyone, fleet.controllers = fleet.controllers, {third: fleet.controllers[third]}
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0}
    time.sleep(3)

    # For a moment cell1's leader can answer, but can't write.
    rule = "table ip hiccup { chain out { type filter hook output priority 0; tcp dport 2379 drop; }; }"
    with system.inside(second):
        system.run("nft", "-f", "-", script=rule)
    in_background(fleet.call, "POST", "/v1/jobs", roll, "weekend")
    time.sleep(0.8)
    restart, restart_second = everyone[third].crash(), everyone[second].crash()
    with system.inside(second):
        system.run("ss", "--kill", "--tcp", "dport", "=", "2379")
        system.run("nft", "delete", "table", "ip", "hiccup")
    restart(), restart_second()
    fleet.controllers = everyone
    (job,) = fleet.get("jobs")["items"]
    assert job["hosts"]["total"] == 2, job

    if not os.environ.get("CONTROL"):
        fleet.post("jobs", kind="rolling", hosts=["r1h0"], not_before=time.time() + 3600)
    status = until(lambda: fleet.call("POST", "/v1/jobs", roll, "weekend")[0], "an answer")
    time.sleep(3)
    if (
        status == 409
        and (state := fleet.call("GET", f"/v1/jobs/{job['id']}")[1].get("state")) == "running"
    ):
        down = [host["id"] for host in fleet.get("hosts?state=patching")["items"]]
        cancel = fleet.call("POST", f"/v1/jobs/{job['id']}/cancel")[0]
        return f"the roll got 409, is {state}, and has {down} down for patching; cancelling it got {cancel}"


main(check)
