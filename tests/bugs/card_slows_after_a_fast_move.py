"""A patched host's card falls to a fiftieth of its speed after one fast move, and the roll never notices.

Breaks rolls.md (a patched host that is much slower than before is unwell, and holds the roll).
Cause: the best rate since the patch was all that counted, so one fast moment cleared a host for good.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=4, host_link_mbit=400, flags={"patch-command": "true"})
    fleet.start()
    fleet.boot("fast", "r0h1", 128)
    for host in ("r0h2", "r0h3"):
        fleet.boot(f"from-{host}", host, 8)
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=600)["id"]
    until(lambda: fleet.get("hosts/r0h0").get("patched"), "the patch")

    def move(vm):
        job = "jobs/" + fleet.post("jobs", kind="migrate", vm=vm, destination="r0h0")["id"]
        until(lambda: fleet.get(job)["state"] in ENDED or is_held(), f"the move of {vm}", 120)

    is_held = lambda: "slower" in fleet.get(path).get("held", "")
    move("fast")
    assert not is_held()
    fleet.fault("slow", "r0h0", mbit=8)
    move("from-r0h2")
    move("from-r0h3")
    if not is_held():
        return f"two guests crawled to r0h0 at 8 Mbit/s of 400, and the roll is {fleet.get(path)['state']} and not held"


main(check)
