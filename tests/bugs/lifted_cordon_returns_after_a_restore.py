"""A host that is uncordoned while it is off keeps the date of its cordon for good. A later restore then cordons it, though the backup has it in service.

Breaks P47, and runbook.md, Restoring the store: only a host that was closed at the time of the backup may be cordoned again.

Scene: a backup is taken. A host with a guest is cordoned, loses power, is uncordoned, and returns. The backup is restored.
With `control` it is uncordoned after its return.

Cause: it boots with `closed_at` but no cordon, so its first report ended `reopening` (core/fleet/status/judge_hosts.cc), and it was never told IN_SERVICE.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, power_probe=False)
    fleet.start()
    member, host = fleet.controllers["c0"], lambda: fleet.get("hosts/r0h0")
    fleet.boot("db", "r0h0")
    member.ask_store("backup", str(BACKUP)).check_returncode()
    fleet.post("hosts/r0h0/cordon", reason="bad fan")
    until(lambda: fleet.hosts["r0h0"].ask().get("cordoned"), "the host to obey", 30)
    date = fleet.hosts["r0h0"].data_dir / "cordon"
    until(date.exists, "its disk", 30)
    power_on = fleet.hosts["r0h0"].power_off()
    until(lambda: not host()["reachable"], "its silence", 60)
    if CONTROL:
        power_on()
        until(lambda: host()["state"] == "safe_to_reboot", "its return", 30)
    fleet.post("hosts/r0h0/uncordon")
    if not CONTROL:
        power_on()
    until(lambda: host()["state"] == "in_service", "its service", 60)
    within(10, lambda: not date.exists())

    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[0] is None, "the leader to stop", 30)
    member.boot()
    until(lambda: host()["reachable"], "the host", 60)
    time.sleep(2)
    if host()["state"] != "in_service":
        return f"the host was in service in the backup and since, and is now {host()['state']}: {host()['reason']}"


main(check)
