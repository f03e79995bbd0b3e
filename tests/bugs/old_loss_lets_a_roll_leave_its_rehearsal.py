"""A roll passes its rehearsal and then fails with "fit nowhere", because an old loss on record turns its look-ahead off.

Breaks P62 and placement.md: a small cell's only job takes no step after which its rest would not fit, if no host is silent and no move fails.

Scene: a cell is three quarters full, and one guest died before the roll was submitted. Nothing happens during the roll.
With `notice` none has died, but one guest is owed a notice of 10 s. With `control` neither is so. A refusal at the start would also pass.
"""

from fleet import main, until
from promise_scenes import CONTROL, moves
from roll_scenes import FORM, RolledFleet

POLICIES = [
    {"name": "db", "selector": "tier=db", "keep_spread": True},
    {"name": "prod", "selector": "tier=prod", "never_canary": True},
]
NOTICE = {"name": "gold", "selector": "name=v11", "notice_s": 10}
GUESTS = """v0 r0h1 4 web, v1 r1h1 2 db db1, v2 r0h0 1 web, v3 r0h0 6 web, v4 r1h1 12 prod, v5 r1h1 2 db db0,
v6 r0h1 2 db db0, v7 r0h1 1 db db1, v8 r0h0 3 db db0, v9 r0h1 8 web, v10 r0h0 6 web, v11 r0h1 1 web"""


def check():
    form = "" if CONTROL else FORM or "loss"
    policies = POLICIES + [NOTICE] * (form == "notice")
    fleet = RolledFleet(rules={"policies": policies}, host_memory_mib=16)
    fleet.start()
    if form == "loss":
        fleet.boot("dead", "r0h0", 1)
        fleet.hosts["r0h0"].kill_guest("dead")
        until(lambda: fleet.get("vms/dead")["state"] == "lost", "the loss", 30)
        until(lambda: fleet.get("hosts/r0h0")["used_mib"] == 0, "its room", 30)
    for name, host, mib, tier, *group in map(str.split, GUESTS.split(",")):
        more = {"labels": [f"tier={tier}"]} | ({"anti_affinity": group[0]} if group else {})
        fleet.boot(name, host, int(mib), more=more, accesses_per_s=5)
    request = {"kind": "rolling", "hosts": ["all"], "patch_level": "new", "soak_s": 1}
    status, answer = fleet.call("POST", "/v1/jobs", request, "roll")
    if status != 422 and fleet.outcome(roll := "jobs/" + answer["id"], 90)["state"] != "completed":
        assert not moves(fleet, "state=aborted"), "a move failed"
        return f"the rehearsal fitted, and after {len(fleet.flashes)} patches and {len(moves(fleet))} moves the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
