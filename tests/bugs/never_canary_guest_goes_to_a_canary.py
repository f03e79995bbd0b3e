"""A guest whose policy has never_canary is the first to run on an unproven patch.

With `again` the roll is cancelled while its canary soaks empty, and is submitted again.
With `policy` the policy is loaded while the guest's pre-copy to the canary has yet to hand it over.
With `create` the guest is created, with no host named, while only the canary has room.
With `control` the policy is there from the start, and the first roll goes on.
"""

import time

from fleet import main, until, within
from promise_scenes import CONTROL, moves, must_ferry, reload, write_rules
from roll_scenes import FORM, RolledFleet

RULES = {"policies": [{"name": "production", "selector": "tier!=test", "never_canary": True}]}


def check():
    form = "" if CONTROL else FORM or "again"
    fleet = RolledFleet(
        rules={} if form == "policy" else RULES, racks=1, hosts_per_rack=3, host_memory_mib=128
    )
    fleet.start()
    fleet.boot("db1", "r0h1", 32)
    fleet.boot("db2", "r0h2", 32)
    slowly = {"mode": "hybrid", "bandwidth_mbit": 20} if FORM == "policy" else {}
    roll = fleet.roll(soak_s=600, **slowly)
    until(lambda: fleet.get("hosts/r0h0").get("patched"), "the canary's patch", 30)
    if form == "policy":
        until(lambda: any(m.get("bytes_done") for m in moves(fleet)), "a pre-copy", 30)
        write_rules(**RULES)
        reload(fleet)
        until(lambda: "production" in must_ferry(fleet, "vm show db1"), "the policy", 5)
        assert all(m["state"] not in ("postcopy", "completed") for m in moves(fleet))
    time.sleep(3)
    if form == "again":
        fleet.post(roll + "/cancel")
        assert fleet.outcome(roll, 10)["state"] == "cancelled"
        roll = fleet.roll(soak_s=600)
    if form == "create":
        fleet.call(
            "POST", "/v1/vms", {"id": "db3", "memory_mib": 112, "workload": {"seed": 3}}, "db3"
        )
    runs_there = lambda: [
        vm["id"]
        for vm in fleet.get("vms")["items"]
        if (vm["host"], vm["state"]) == ("r0h0", "running")
    ]
    if there := within(30, runs_there):
        return f"{there[0]} runs on r0h0, whose patch no host has soaked; the roll's canary is {fleet.get(roll)['canary']}"


main(check)
