"""The copy that an aborted move leaves behind counts as a replica, so the next try gathers the group in one rack.

Breaks P159 and Q80.

Scene: two replicas are in two racks. One's host is evacuated, and its destination in that rack falls silent while the move is prepared.
With `control` that host falls silent before the evacuation.
"""

from fleet import main, shell_script, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet

from tests.lab.plan import scenario

POLICY = {"name": "quorum", "selector": "name", "keep_spread": True}


def check():
    flags = {"before-move-command": shell_script("before", "sleep 4")}
    fleet = RolledFleet(racks_per_cell=2, rules={"policies": [POLICY]}, flags=flags)
    fleet.start()
    for name, host in (("a", "r0h0"), ("b", "r1h0")):
        fleet.boot(name, host, 4, more={"anti_affinity": "db"})
    evacuate = lambda: fleet.job("evacuate", hosts=["r0h0"], must_fit=False)
    if not CONTROL:
        job = evacuate()
        until(lambda: fleet.get("hosts/r0h1")["vms"], "the copy", 30)
    fleet.injector.inject(scenario.Fault(do="cut"), ["r0h1"])
    until(lambda: not fleet.get("hosts/r0h1")["reachable"], "the silence", 30)
    if CONTROL:
        job = evacuate()
    fleet.outcome(job, 20)
    say(fleet.story(job), fleet.concerns())
    if fleet.get("vms/a")["host"] == "r1h1":
        return "both replicas are in r1, against keep_spread"


if __name__ == "__main__":
    main(check)
