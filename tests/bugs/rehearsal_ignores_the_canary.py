"""A roll passes its rehearsal, patches three of four hosts, and fails with "fit nowhere". Nothing else happens meanwhile.

The cell is three quarters full. The real roll takes its canaries first and loads them, and the rehearsal does not.
With `control` the roll has no canary, and so follows its rehearsal. A refusal at the start would also pass.
"""

from fleet import main
from promise_scenes import CONTROL, moves
from roll_scenes import RolledFleet

POLICIES = [
    {"name": "db", "selector": "tier=db", "keep_spread": True},
    {"name": "prod", "selector": "tier=prod", "never_canary": True},
]
HOSTS = {"r0h0": "ssd b", "r0h1": "ssd a", "r1h0": "hdd a", "r1h1": "ssd b"}
GUESTS = """v0 r0h1 1 prod, v1 r1h1 4 prod, v2 r1h1 1 db db1, v3 r0h0 8 pair pair1, v4 r0h1 2 web, v5 r1h0 3 web,
v6 r0h0 2 web, v7 r1h0 2 db db0, v8 r0h1 4 ssd, v11 r0h0 4 prod, v13 r0h1 1 db db0, v15 r1h0 8 web, v17 r0h1 1 web,
v19 r1h0 1 prod, v22 r0h1 6 web"""


def check():
    fleet = RolledFleet(rules={"policies": POLICIES}, host_memory_mib=16)
    for name, words in HOSTS.items():
        fleet.hosts[name].flags["labels"] = "disk={},hardware={}".format(*words.split())
    fleet.start()
    for name, host, mib, tier, *group in map(str.split, GUESTS.split(",")):
        more = {
            "labels": [f"tier={tier}"],
            **({"host_selector": "disk=ssd"} if tier == "ssd" else {}),
            "anti_affinity": "".join(group),
        }
        more = {key: value for key, value in more.items() if value}
        fleet.boot(name, host, int(mib), more=more, accesses_per_s=5)
    request = {"kind": "rolling", "hosts": list(HOSTS), "patch_level": "new", "max_hosts_down": 2}
    request |= {"soak_s": 0, "canary_hosts": 0} if CONTROL else {"soak_s": 1}
    status, answer = fleet.call("POST", "/v1/jobs", request, "roll")
    if status != 422 and fleet.outcome(roll := "jobs/" + answer["id"], 90)["state"] != "completed":
        return f"the rehearsal fitted, and after {len(fleet.flashes)} patches and {len(moves(fleet))} moves the roll is {fleet.story(roll)}"


main(check)
