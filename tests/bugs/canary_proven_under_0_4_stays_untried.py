"""A canary passes its soak, and its roll completes, while a controller of 0.4 leads. Then a newer one leads again.

That host counts as an untried canary for good, so an evacuation can't put a never_canary guest on it. Breaks P99.
With `control` every leader is new.
Cause: 0.4 carries the record's `untried_level` along unread, and only a running roll clears it (jobs/transitions.cc, jobs/jobs.cc).
"""

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.integration.rigs.previous_release import PROGRAMS as OLD

RULES = {"policies": [{"name": "prod", "selector": "tier=prod", "never_canary": True}]}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=2, rules=RULES)
    fleet.start()
    fleet.boot("test", "r0h1")
    fleet.boot("prod", "r0h1", more={"labels": ["tier=prod"]})
    roll = fleet.roll(soak_s=600)
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    assert fleet.flashes[0]["host"] == "r0h0"
    fleet.controllers["c0"].programs = None if CONTROL else OLD
    fleet.elect()
    fleet.post(roll + "/change", soak_s=1)
    assert fleet.outcome(roll, 60)["state"] == "completed", fleet.story(roll)
    back = fleet.job("migrate", vm="prod", destination="r0h1")
    assert fleet.outcome(back, 60)["state"] == "completed", fleet.story(back)
    fleet.controllers["c0"].programs = None
    fleet.elect()
    ask = lambda: fleet.call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h1"]}, "once")
    status, answer = until(lambda: (reply := ask())[0] and reply, "an answer", 60)
    if status == 422:
        return f"the roll completed, and yet an evacuation is refused: {answer['error']}"
    job = "jobs/" + answer["id"]
    if fleet.outcome(job, 30)["state"] != "completed":
        return f"the roll completed, and an evacuation to its canary is {fleet.story(job)}"


main(check)
