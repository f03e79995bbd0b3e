"""An uncordon that is given after a restore, while its host is away, is acknowledged and then undone.

Breaks P47 (an acknowledged uncordon puts the host back in service) and P117.

Scene: a backup is made, r0h0 is evacuated, and its power is off for the repair. The backup is restored. An operator uncordons r0h0, and then it boots.
With `control` nothing is restored.

Cause: resume_pending (core/fleet/jobs/pending.cc) takes the host's `closed_at` for a closing that is later than all that the record knows, the uncordon included.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    host = lambda: fleet.get("hosts/r0h0")
    back_up(fleet)
    assert fleet.ferry("evacuate r0h0").returncode == 0
    assert fleet.ferry("host safe-to-reboot r0h0").returncode == 0
    power_on = fleet.hosts["r0h0"].power_off()
    if not CONTROL:
        restore(fleet)
        until(lambda: fleet.call("GET", "/v1/jobs")[1].get("items") == [], "the restore", 60)
    until(lambda: not host()["reachable"], "the host to be missed", 30)
    fleet.post("hosts/r0h0/uncordon")
    power_on()
    until(lambda: host()["reachable"], "its return", 60)
    if not within(60, lambda: host()["state"] == "in_service"):
        return f"r0h0 was uncordoned, and is {host()['state']}: {host().get('reason')}"


main(check)
