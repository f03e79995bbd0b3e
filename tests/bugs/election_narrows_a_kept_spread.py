"""A new leader does not count the group's guests on a host that it has not heard, and gathers the group in one rack.

Breaks P159 and Q80: under `keep_spread` a spread never narrows.

Scene: two replicas are in two racks. One's host is cut off from the controllers, and the leader restarts. The other's rack is evacuated.
With `control` the leader does not restart.
"""

from fleet import ENDED, main, until, within
from promise_scenes import CONTROL, all_hosts_heard, leader_of, say
from roll_scenes import RolledFleet

from tests.lab.plan import scenario

POLICY = {"name": "quorum", "selector": "name", "keep_spread": True}


def check():
    fleet = RolledFleet(racks_per_cell=2, rules={"policies": [POLICY]})
    fleet.start()
    for name, host in (("a", "r0h0"), ("b", "r1h0")):
        fleet.boot(name, host, 4, more={"anti_affinity": "db"})
    cut = fleet.injector.inject(scenario.Fault(do="cut"), [("r1h0", c) for c in fleet.controllers])
    until(lambda: not fleet.get("hosts/r1h0")["reachable"], "the silence", 30)
    if not CONTROL:
        leader_of(fleet).restart()
    job = fleet.job("evacuate", hosts=["r0"], must_fit=False)
    within(8, lambda: fleet.get(job)["state"] in ENDED)
    cut.end()
    until(lambda: all_hosts_heard(fleet), "its return", 30)
    say(fleet.story(job), fleet.concerns())
    if fleet.get("vms/a")["host"] != "r0h0":
        return f"both replicas are in r1, against keep_spread: {fleet.where()}"


if __name__ == "__main__":
    main(check)
