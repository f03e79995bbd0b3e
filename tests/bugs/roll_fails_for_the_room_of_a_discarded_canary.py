"""A roll that passed its rehearsal fails with "fit nowhere" after one patch, while that patched host is empty and in service.

Production guests have never_canary. The one test guest needs a label that the empty host lacks, so that canary is discarded.
No other host can be emptied without its room. With `control` there is no test guest, and the canary soaks alone.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    rules = {"policies": [{"name": "production", "selector": "tier!=test", "never_canary": True}]}
    fleet = RolledFleet(rules=rules, racks=1, hosts_per_rack=3, host_memory_mib=128)
    for host in "r0h1", "r0h2":
        fleet.hosts[host].flags["labels"] = "disk=ssd"
    fleet.start()
    fleet.boot("db1", "r0h1", 96)
    fleet.boot("db2", "r0h2", 96)
    if not CONTROL:
        fleet.boot("trial", "r0h1", 8, more={"labels": ["tier=test"], "host_selector": "disk=ssd"})
    roll = fleet.roll(soak_s=2, not_before=time.time() + 3600)
    assert fleet.ferry("host cordon r0h1 r0h2").returncode == 0  # so that r0h0 is the canary
    fleet.post(roll + "/change", not_before=1)
    assert until(lambda: fleet.flashes, "the first patch", 60)[0]["host"] == "r0h0"
    assert fleet.ferry("host uncordon r0h1 r0h2").returncode == 0
    if fleet.outcome(roll, 90)["state"] != "completed":
        return f"with {fleet.where()} the roll is {fleet.story(roll)}"


main(check)
