"""The only room in a cell is kept for a guest that can never take it, so an evacuation neither moves a guest nor ends.

r0h0 has a large guest that a policy forbids to move, and a small one that fits on r0h1. `ferry evacuate r0h0 --urgent --best-effort`
should save the small one, and then fail. It moves nothing, and runs for ever.
With `silent` as an argument there is no policy: the large guest is on a third host, which is being evacuated and is cut off.

Promise: a job "fails, listing the guests and why, when all that are left fit nowhere" (fleet.md:187); an urgent evacuation
"moves its guests ahead of all others" (rolls.md:44).
Cause: Room reserves places for every due guest by its size alone, whether or not it may or can go there (planner/room.cc:26).
kRoomHeld is not one of the waits that end a job (planner.h:35).

With `roomy` as an argument r0h1 has room for both.
"""

from fleet import *


def check():
    rules = sandbox.ROOT / "rules.json"
    rules.write_text(
        json.dumps({"policies": [{"name": "gpu", "selector": "gpu", "never_move": True}]})
    )
    silent = "silent" in sys.argv
    fleet = Fleet(
        racks=1, hosts_per_rack=2 + silent, host_memory_mib=128, flags={"rules-file": rules}
    )
    fleet.start()
    fleet.boot("small", "r0h0", 32)
    if "roomy" not in sys.argv:
        fleet.boot("neighbour", "r0h1", 48)
    if silent:
        fleet.boot("large", "r0h2", 64)
        fleet.fault("cut", "r0h2")
        until(lambda: not fleet.get("hosts/r0h2")["reachable"], "r0h2 to be missed")
        fleet.post("jobs", kind="evacuate", hosts=["r0h2"])
    else:
        fleet.boot("large", "r0h0", 64, more={"labels": ["gpu=a100"]})

    code = fleet.ferry("evacuate r0h0 --urgent --best-effort --timeout 75").returncode
    if "small" in fleet.processes_on("r0h0"):
        job, room = fleet.get("jobs/" + fleet.get("jobs")["items"][-1]["id"]), fleet.get(
            "hosts/r0h1"
        )
        why = {guest["vm"]: guest["reason"] for guest in job["waiting"]}["small"]
        return f"exit {code}, job {job['state']}: the guest of 32 MiB has not moved, though r0h1 has {room['memory_mib'] - room['used_mib']} MiB free ({why})"


main(check)
