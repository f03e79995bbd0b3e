"""A job's first cell takes a change, and its second refuses it, since that part has ended. The answer is 409, and the job shows the change.

Breaks P22 and P57. A part must end between two questions for that. Or else, as here, the job is being cancelled, and the change is repeated with its key after its end.
With `control` it is repeated before then.
Cause: change_parts in api/jobs.cc dropped the first cell's answer.
"""

from admitted_rig import CONTROL, HeldFleet, events
from fleet import ENDED, main, until


def check():
    fleet = HeldFleet(["half"], racks_per_cell=1)
    fleet.start()
    fleet.boot("db", "r0h0", 16, pattern="idle")
    job = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"])["id"]
    until(lambda: fleet.held, "the hold point", 60)
    fleet.post(job + "/cancel")
    until(lambda: events(fleet, "kind=job&state=part_cancelled"), "the second part's end", 60)
    send = lambda: fleet.call("POST", f"/v1/{job}/change", {"bandwidth_mbit": 900}, "key")
    change = lambda: until(lambda: (got := send())[0] and got, "an answer", 60)
    assert change()[0] == 200
    if not CONTROL:
        fleet.release()
        until(lambda: fleet.get(job)["state"] in ENDED, "the job's end", 60)
    status, answer = change()
    shown = fleet.get(job)["request"].get("bandwidth_mbit")
    if (status, shown) != (200, 900):
        return f"the change got {status} {answer.get('error')}, and the job shows {shown} Mbit/s"


main(check)
