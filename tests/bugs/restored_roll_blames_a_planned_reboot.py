"""A roll that comes back from a backup fails a host, and suspects its patch, for a reboot that an operator made after the roll.

Scene: the backup is from r0h0's soak. The roll ends, and r0h0 is evacuated, rebooted and uncordoned. Then the store is restored.
With `crash`, r0h0 reboots while it is in service, and the roll must fail it.
With `late` it is first heard after the roll has been resumed.

Cause: `find_past_harm` (jobs/health.cc) asks the restored record whether the host was in service when it rebooted.
"""

from admitted_rig import *


def check():
    is_crash = "crash" in sys.argv
    fleet = Fleet(racks=1, flags={"patch-command": "true"})
    fleet.start()
    host = lambda: fleet.get("hosts/r0h0")
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=600)["id"]
    roll = lambda: fleet.get(f"jobs/{job}")
    until(lambda: host()["patched"], "the patch", 60)
    back_up(fleet)
    fleet.post(f"jobs/{job}/cancel")
    until(lambda: roll()["state"] == "cancelled", "the roll to end", 60)
    if not is_crash:
        assert fleet.ferry("evacuate r0h0").returncode == 0
    boot = host()["incarnation"]
    fleet.reboot("r0h0")
    until(lambda: host()["incarnation"] != boot, "the next boot", 60)
    if not is_crash:
        fleet.post("hosts/r0h0/uncordon")
        until(lambda: not fleet.hosts["r0h0"].ask().get("cordoned"), "the host to open", 60)

    start = fleet.hosts["r0h0"].crash() if "late" in sys.argv else None
    restore(fleet)
    until(lambda: roll()["state"] != "cancelled", "the restored roll", 60)
    if start:
        fleet.post(f"jobs/{job}/resume")
        start()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    failures = within(60 if is_crash else 3, lambda: roll().get("failures"))
    if bool(failures) != is_crash:
        return f"the restored roll has these failures: {roll().get('failures')}"


main(check)
