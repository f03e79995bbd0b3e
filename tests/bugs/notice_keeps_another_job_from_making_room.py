"""An urgent evacuation fails with "fit nowhere", because another job waits for a notice before it makes room elsewhere.

Two racks, whose guests may not leave them. In each, a small guest must step aside for a large one.
The small one of rack r0 has an hour's notice.
With `control` nothing is evacuated in r0.
"""

import hashlib

from fleet import main
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    rules = {"policies": [{"name": "gold", "selector": "tier=gold", "notice_s": 3600}]}
    fleet = RolledFleet(rules=rules, racks=2, hosts_per_rack=3, host_memory_mib=128)
    fleet.start()
    for rack, tier in ("r0", "gold"), ("r1", "tin"):
        here = {"host_selector": f"rack={rack}"}
        fleet.boot(f"large-{rack}", f"{rack}h0", 96, more=here)
        for host in f"{rack}h1", f"{rack}h2":
            fleet.boot(f"small-{host}", host, 48, more=here | {"labels": [f"tier={tier}"]})
    # Jobs are looked at in the order of their ids, which are digests of their keys.
    keys = sorted("ab", key=lambda key: hashlib.sha256(key.encode()).digest())
    evacuate = lambda key, **more: fleet.call("POST", "/v1/jobs", {"kind": "evacuate"} | more, key)[
        1
    ]["id"]
    if not CONTROL:
        evacuate(keys[0], hosts=["r0h0"])
    job = fleet.outcome("jobs/" + evacuate(keys[1], hosts=["r1h0"], urgent=True), 40)
    if job["state"] != "completed":
        return f"the evacuation of r1h0 passed its rehearsal, and is {job['state']}: {job.get('reason')}"


main(check)
