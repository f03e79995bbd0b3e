"""A roll moves one guest to and fro between two hosts, since its wave counts on a last resort that its moves avoid.

Breaks P62 and P159: its dry run does not fit though the roll does, and the extra moves serve nothing.

Scene: r0h0 is a cancelled roll's canary. Each of two other hosts has a `never_canary` guest, and one has a third guest, for which r0h0 has room.
A best-effort roll covers those two. With `control` the first roll has completed.
"""

from fleet import ENDED, main, until, within
from promise_scenes import CONTROL, moves, say
from roll_scenes import RolledFleet

POLICY = {"name": "production", "selector": "name!=test", "never_canary": True}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3, host_memory_mib=16, rules={"policies": [POLICY]})
    fleet.start()
    for name, host, mib in (("a", "r0h1", 6), ("b", "r0h2", 6), ("test", "r0h1", 8)):
        fleet.boot(name, host, mib, accesses_per_s=20)
    first = fleet.roll(["r0h0"], soak_s=0 if CONTROL else 600)
    until(lambda: fleet.get(first)["hosts"]["done"], "the canary", 30)
    if not CONTROL:
        fleet.post(first + "/cancel")
    until(lambda: fleet.get(first)["state"] in ENDED, "that roll's end", 30)
    plan = fleet.post("jobs", kind="rolling", hosts=["r0h1", "r0h2"], dry_run=True)
    roll = fleet.roll(["r0h1", "r0h2"], soak_s=1, must_fit=False)
    count = lambda: len(moves(fleet, "vm=test&state=completed"))
    within(40, lambda: count() >= 30 or fleet.get(roll)["state"] in ENDED)
    say("dry run:", plan["fits"], len(plan["moves"]), "moves;", fleet.story(roll), fleet.concerns())
    if count() > 4 or not plan["fits"]:
        return f"the dry run says fits={plan['fits']}; the roll moved one guest {count()} times, and is {fleet.get(roll)['state']}"


if __name__ == "__main__":
    main(check)
