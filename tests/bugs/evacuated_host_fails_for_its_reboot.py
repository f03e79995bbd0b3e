"""A host that is evacuated and called safe to reboot fails a roll by being rebooted.

Breaks P85: rolls.md fails a host that "reboots while it is in service", and for no cause that it does not list.

Scene: r0h0 is evacuated. A roll patches it, and leaves it empty. `ferry host safe-to-reboot` succeeds, and the operator reboots it.
With `control` it is cordoned instead of evacuated.

Cause: `find_past_harm` (jobs/health.cc) excuses the reboot of a host that is `cordoned`, but not of one that is `evacuated`.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, flags={"patch-command": "true"})
    fleet.start()
    assert fleet.ferry("host cordon r0h0" if CONTROL else "evacuate r0h0").returncode == 0
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=600)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    until(lambda: shown()["hosts"].get("done") == 1, "its patch", 30)
    assert fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 60").returncode == 0
    boot = fleet.get("hosts/r0h0")["incarnation"]
    fleet.reboot("r0h0")
    until(lambda: fleet.get("hosts/r0h0")["incarnation"] != boot, "its return", 60)
    if within(3, lambda: shown()["state"] == "halted"):
        return (
            f"r0h0 was out of service and safe to reboot, yet the roll halted: {shown()['reason']}"
        )


main(check)
