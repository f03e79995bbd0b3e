"""A roll is cancelled in its canary's soak, under a leader of 0.4. A newer leader then puts a never_canary guest on that host.

Breaks P99. With `control` every leader is new.
Cause: only a running roll of a newer leader marked a host's patch as untried (jobs/guard.cc).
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
    fleet.controllers["c0"].programs = None if CONTROL else OLD
    fleet.elect()
    roll = fleet.roll(soak_s=600)
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    assert fleet.flashes[0]["host"] == "r0h0"
    fleet.post(roll + "/cancel")
    until(lambda: fleet.get(roll)["state"] == "cancelled", "the roll's end", 60)
    fleet.controllers["c0"].programs = None
    fleet.elect()
    fleet.outcome(fleet.job("evacuate", hosts=["r0h1"], must_fit=False), 15)
    if "prod" in fleet.processes_on("r0h0"):
        return "the never_canary guest went to a canary that had not passed"


main(check)
