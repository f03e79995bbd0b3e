"""A host that reboots while the store is down forgets its cordon, so after a restore it takes guests.

Breaks rolls.md: "A host also remembers that you cordoned or evacuated it. If the store has lost that, the host is cordoned again as soon as it is heard."

Scene: a backup is taken. A host that has a guest is cordoned for bad memory. The store is lost, and the host crashes before the backup is restored.
With `evacuate` it is being evacuated instead. With `control` it does not crash. With `uncordon` the cordon is lifted first, and must not come back.
With `old_disks` too, the store goes back in that way, which by itself closes no host.

Cause: State::set_service (core/host/state.cc) saved `closed_at` on the disk only if `stays_closed`, which is set only once the host is empty.
Until then it is in the run folder, which a reboot clears.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    member = fleet.controllers["c0"]
    fleet.boot("db", "r0h0")
    assert member.ask_store("backup", str(BACKUP)).returncode == 0
    member.remember_disk()
    if "evacuate" in sys.argv:
        fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 3600)
    else:
        assert fleet.ferry("host cordon r0h0 --reason 'bad memory'").returncode == 0
    until(lambda: fleet.hosts["r0h0"].ask().get("cordoned"), "the host to obey", 30)
    is_lifted = "uncordon" in sys.argv
    date = fleet.hosts["r0h0"].data_dir / "cordon"
    within(10, date.exists)  # the agent does not wait for its disk
    if is_lifted:
        fleet.post("hosts/r0h0/uncordon")
        until(lambda: not fleet.hosts["r0h0"].ask().get("cordoned"), "the host to open", 30)
        within(10, lambda: not date.exists())

    member.stop_store()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[0] is None, "the leader to stop", 30)
    if not CONTROL:
        fleet.reboot("r0h0")
    if "old_disks" in sys.argv:
        member.power_off("old")()
    else:
        assert member.ask_store("recover", "--from", str(BACKUP)).returncode == 0
        member.boot()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the host", 60)
    if is_lifted and "old_disks" in sys.argv:
        is_closed = within(3, lambda: fleet.get("hosts/r0h0")["state"] != "in_service")
        return "a cordon that had been lifted came back" if is_closed else None
    if is_lifted:
        # Any host that was down in a restore is closed, but a remembered cordon gives the reason.
        if "was down when the store was restored" not in fleet.get("hosts/r0h0")["reason"]:
            return "a cordon that had been lifted came back"
        fleet.post("hosts/r0h0/uncordon")
        until(lambda: not fleet.hosts["r0h0"].ask().get("cordoned"), "the host to open", 30)
        restore(fleet, lambda: until(lambda: not all_hosts_heard(fleet), "the leader to stop", 30))
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
        is_open = within(30, lambda: fleet.get("hosts/r0h0")["state"] == "in_service")
        return None if is_open else "a cordon that had been lifted came back"
    time.sleep(3)
    if fleet.get("hosts/r0h0")["state"] != "in_service":
        return None
    fleet.boot("web", "r0h0")
    return "after the restore the closed host was in service, and took a guest"


main(check)
