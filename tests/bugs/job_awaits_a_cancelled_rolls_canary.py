"""A job waits for ever for the canary of a roll that was cancelled, though nothing soaks it. Breaks P54.

Only that host has room for a never_canary guest. A roll of the other host is accepted, and says "its host's turn has not come".
With `evacuate` the job is an evacuation. With `control` the first roll's canary ends its soak.
"""

from fleet import ENDED, main, until
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet

RULES = {"policies": [{"name": "prod", "selector": "tier=prod", "never_canary": True}]}


def check():
    fleet = RolledFleet(racks=1, rules=RULES)
    fleet.start()
    fleet.boot("db", "r0h1", more={"labels": ["tier=prod"]})
    first = fleet.roll(["r0h0"], soak_s=4)
    until(lambda: fleet.get(first)["hosts"]["done"], "the canary", 60)
    if not CONTROL:
        fleet.post(first + "/cancel")
    assert fleet.outcome(first, 30)["state"] in ENDED
    request = {"kind": "evacuate" if FORM else "rolling", "hosts": ["r0h1"]}
    if (status := fleet.call("POST", "/v1/jobs", request)[0]) != 422:
        return f"a job whose only room is on that canary got {status}"
    job = fleet.job(**request, must_fit=False)
    if fleet.outcome(job, 20)["state"] not in ENDED:
        return f"after 20 s in a steady cell the job is {fleet.story(job)}"


main(check)
