"""A lost move's stall and epoch change when its guest is deleted.

With `control` the guest is not deleted. Promise: P41 (an answer never guesses).
"""

import sys
import time

from fleet import Fleet, main, until, within

IDLE_S = 8  # long enough to tell a figure that has gone on growing


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r0h0", 64, pattern="uniform", zero_percent=0)
    fleet.post("jobs", kind="migrate", vm="db", destination="r1h0", bandwidth_mbit=1)
    (move,) = until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 60)
    show = lambda: fleet.get(f"migrations/{move['id']}")
    figures = lambda: {key: value for key, value in show().items() if key in ("stall_s", "epoch")}
    fleet.hosts["r0h0"].power_off()
    until(lambda: show()["state"] == "lost", "the loss", 60)
    before = figures()
    time.sleep(IDLE_S)
    if "control" not in sys.argv:
        fleet.must("DELETE", f"/v1/vms/{move['vm_uid']}")
        until(lambda: not fleet.get("vms")["items"], "the deletion", 60)
    if within(3, lambda: figures() != before):
        return f"the move ended with {before}, and now has {figures()}"


main(check)
