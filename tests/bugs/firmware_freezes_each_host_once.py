"""Firmware that freezes each whole host once, for 6 s, reaches every host, and the roll completes.

Each freeze holds the roll, and each hold ends by itself, as after a switch's reboot.

Breaks rolls.md ("Bad firmware is the likeliest disaster of a roll. So every patched host is on trial").
Cause: a silence that had passed counted for nothing, though the rest of the host's rack was heard throughout.
"""

from fleet import *

PATCHED = sandbox.ROOT / "patched"


def check():
    PATCHED.touch()
    patch = shell_script("patch", f"echo $1 >>{PATCHED}")
    fleet = Fleet(racks=1, hosts_per_rack=5, flags={"patch-command": patch})
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, 8)
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=5)["id"]
    frozen = set()

    def has_stopped():
        for host in fleet.get("hosts")["items"]:
            if host.get("patched") and host["id"] not in frozen:
                frozen.add(host["id"])
                fleet.fault("pause", host["id"], for_s=6)
        return (job := fleet.get(path))["state"] != "running" and job

    job = until(has_stopped, "the roll to halt or end", 200)
    if job["state"] != "halted" or len(frozen) > 2:
        return f"the firmware froze {len(frozen)} of 5 hosts, and the roll is {job['state']}"


main(check)
