"""Once a job's first cell has finished, a change of its limits is answered with 200, but every answer shows the old limits.

The other cells do obey the change. So the API, the CLI and the dashboard show a window, a ceiling or a bandwidth that is not in force:
here the job is shown as capped at 8 Mbit/s after the cap was doubled, and as having no window after one was set. With `calm` as an
argument the first cell is still at work, and the change is shown.

Breaks openapi.yaml:247 and rolls.md:46, and "never a wrong answer".
Cause: api/jobs.cc:45 sends no command to a part that has ended, and job_parts.cc:130 takes `request` from the first part.
"""

from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("slow", "r1h0", 64)
    if "calm" in sys.argv:
        fleet.boot("other", "r0h0", 64)
    path = (
        "jobs/"
        + fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"], bandwidth_mbit=8)["id"]
    )
    until(
        lambda: "calm" in sys.argv or fleet.get(path)["hosts"]["done"] == 1, "the first cell's part"
    )
    time.sleep(1)
    change = {"bandwidth_mbit": 16, "not_after": round(time.time()) + 3600}
    fleet.post(path + "/change", **change)
    time.sleep(2)
    shown = {key: fleet.get(path)["request"].get(key) for key in change}
    in_force = {move["bandwidth_mbit"] for move in fleet.get("migrations?active=true")["items"]}
    if shown != change:
        return f"the change {change} got 200, and moves run at {in_force} Mbit/s, but the job shows {shown}"


main(check)
