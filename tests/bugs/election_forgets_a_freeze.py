"""Firmware freezes each host once, and a freeze counts for nothing if the leader changes before it has ended.

Each patched host is frozen for 6 s while its rack is heard. The controller is killed and started again 4.5 s into each freeze,
when it has long missed the host. The roll patches every host, and completes.

Breaks rolls.md (a host fails if it falls silent though its rack is heard, as half of the patched hosts have).
Cause: `is_silent_alone` in health.cc is only in the leader's memory until the host is back.

With `control` the controller restarts just after each freeze.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=4, flags={"patch-command": "true"})
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, 8)
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=5)["id"]
    frozen, controller = set(), fleet.controllers["c0"]

    def has_stopped():
        for host in fleet.get("hosts")["items"]:
            if host.get("patched") and host["id"] not in frozen:
                frozen.add(host["id"])
                wake = fleet.hosts[host["id"]].pause()
                time.sleep(4.5)
                CONTROL or controller.crash()()
                time.sleep(1.5)
                wake()
                time.sleep(1.5)
                CONTROL and controller.crash()()
                return None
        return (job := fleet.get(path))["state"] != "running" and job

    job = until(has_stopped, "the roll to halt or end", 200)
    if job["state"] != "halted":
        return f"the firmware froze {len(frozen)} of 4 hosts, and the roll is {job['state']}"


main(check)
