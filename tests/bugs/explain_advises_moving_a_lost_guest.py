"""`ferry migration explain` advises moving an aborted move's guest again, though it is lost.

With `control` its host keeps its power. Promise: P41 (an answer never guesses).
"""

import sys

from fleet import Fleet, main, until


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r0h0", 64, zero_percent=0)
    job = fleet.post("jobs", kind="migrate", vm="db", mode="hybrid", bandwidth_mbit=1)
    until(lambda: fleet.get("migrations?state=preparing")["items"], "the pre-copy", 60)
    fleet.post(f"jobs/{job['id']}/cancel")
    move, *_ = until(lambda: fleet.get("migrations?state=aborted")["items"], "the abort", 60)
    if "control" not in sys.argv:
        fleet.hosts["r0h0"].power_off()
        until(lambda: fleet.get("vms/db")["state"] == "lost", "the loss", 60)
    said = " ".join(fleet.ferry(f"migration explain {move['id']}").text.split())
    if fleet.get("vms/db")["state"] == "lost" and ("ferry migrate" in said or "lost" not in said):
        return f"db is lost, but explain says: {said}"


main(check)
