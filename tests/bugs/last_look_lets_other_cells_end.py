"""While one cell waits for word of a guest that it moved, the job's other cells end their parts, and count no more losses.

Breaks P88, P40 and P58. It is what the fix of job_ignores_a_loss_in_a_finished_cell left.

Scene: an evacuation moves a guest in each of two cells. The first guest's new host is cut off from the controllers. While the job is
`running`, the second guest dies. With `refilled` its old host is uncordoned and given a guest instead. With `control` there is one cell.
"""

import time

from fleet import ENDED, Fleet, main, until
from tool_scenes import CONTROL, FORM, say

from tests.lab.plan import scenario


def check():
    fleet = Fleet(racks_per_cell=2 if CONTROL else 1)
    fleet.start()
    fleet.boot("small", "r0h0", 2, accesses_per_s=20)
    fleet.boot("large", "r1h0", 16, accesses_per_s=20)
    request = {"kind": "evacuate", "hosts": ["r0h0", "r1h0"], "bandwidth_mbit": 20}
    job = "jobs/" + fleet.post("jobs", **request)["id"]
    until(lambda: fleet.get(job)["hosts"]["done"] == 1, "the first move", 30)
    away = fleet.get("vms/small")["host"]
    cut = fleet.injector.inject(scenario.Fault(do="cut"), [(away, c) for c in fleet.controllers])
    until(lambda: fleet.get(job)["hosts"]["done"] == 2, "the second move", 40)
    time.sleep(2)  # cells hear of each other twice a second
    if FORM == "refilled":
        if fleet.call("POST", "/v1/hosts/r1h0/uncordon")[0] == 409:
            return None
        fleet.boot("new", "r1h0", 4)
    else:
        assert fleet.hosts[fleet.get("vms/large")["host"]].kill_guest() == ["large"]
        until(lambda: fleet.get("vms/large")["state"] == "lost", "the loss", 30)
    assert fleet.get(job)["state"] == "running", fleet.get(job)
    cut.end()
    until(lambda: fleet.get(job)["state"] in ENDED, "the job's end", 40)
    shown = fleet.get(job)
    say(shown["state"], shown.get("reason"), shown["vms"])
    if shown["state"] == "completed":
        harm = "r1h0 got a guest" if FORM else "a guest that it had moved was lost"
        return f"{harm} while the job ran, but it is completed, with {shown['vms']['lost']} lost"


if __name__ == "__main__":
    main(check)
