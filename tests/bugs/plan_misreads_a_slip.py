"""`ferry plan` takes labels, cells and budgets that no fleet could have, and forecasts another fleet without a word.

It also refuses the API's own lists, since a guest that has shut down still takes room.
Cause: it checked only the ids, and a budget's `for_each` was checked as a selector and used as a key.
"""

import json

from fleet import Fleet, main, until

from tests.lab import sandbox


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, host_memory_mib=64)
    fleet.start()
    fleet.boot("db", "r0h0", 48, more={"labels": ["tier=db", "cluster=a"]})
    fleet.hosts["r0h2"].power_off()
    until(lambda: fleet.get("hosts/r0h2")["state"] == "dead", "a dead host", 60)
    hosts, (db,) = (fleet.get(noun)["items"] for noun in ("hosts", "vms"))

    def plan(**changes):
        inventory = {"hosts": hosts, "vms": [db], "host_link_mbit": 1000, "patch_s": 60} | changes
        (file := sandbox.ROOT / "inventory.json").write_text(json.dumps(inventory))
        return fleet.ferry(f"plan {file}")

    listed = plan(vms=[db, db | {"id": "old", "state": "shut_down"}])
    if listed.returncode != 0 or "2 hosts, 1 guest" not in listed.text:
        return f"of the API's lists the plan says {listed.text!r}"
    budget = lambda key: {"budgets": [{"name": "quorum", "for_each": key, "max_moving": 1}]}
    for slip, changes in {
        "tier=db,cluster=a": {"vms": [db | {"labels": ["tier=db,cluster=a"]}]},
        "tier = db": {"vms": [db | {"labels": ["tier = db"]}]},
        "east ": {"hosts": [hosts[0], hosts[1] | {"cell": "east "}]},
        "cluster,zone": {"rules": budget("cluster,zone")},
        "cluster=a": {"rules": budget("cluster=a")},
    }.items():
        if (done := plan(**changes)).returncode != 2 or f'"{slip}"' not in done.text:
            return f"given {slip!r}, the plan says {done.text.splitlines()[-1]!r}"


main(check)
