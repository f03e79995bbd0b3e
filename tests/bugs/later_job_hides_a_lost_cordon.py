"""After a restore, an evacuation that is submitted and cancelled while a host is unheard makes its lost cordon be lifted.

Breaks rolls.md: "If the store has lost that, the host is cordoned again as soon as it is heard, and no job opens it."

Scene: a backup is made, and r0h0 is cordoned. The backup is restored while its agent is down. Its evacuation is submitted, the agent returns, and the job is cancelled.
With `control` the agent returns before the job is submitted.

Cause: join (core/fleet/jobs/jobs.cc) gives the record a later `closed_at` than the host's, so resume_pending sees nothing that was lost.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, flags={"before-move-command": shell_script("refuse", "exit 1")})
    fleet.start()
    host = lambda: fleet.get("hosts/r0h0")
    fleet.boot("db", "r0h0")
    back_up(fleet)
    fleet.post("hosts/r0h0/cordon", reason="bad memory")
    until(lambda: fleet.hosts["r0h0"].ask().get("cordoned"), "the agent's cordon", 30)
    start = fleet.hosts["r0h0"].crash("kept")
    restore(fleet)
    if CONTROL:
        start()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    if not CONTROL:
        start()
    until(lambda: host()["reachable"], "its return", 60)
    fleet.post(f"jobs/{job}/cancel")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the job's end", 60)
    if within(5, lambda: host()["state"] == "in_service"):
        fleet.boot("web", "r0h0")
        return "cancelling an evacuation lifted the cordon of r0h0, which took a guest"


main(check)
