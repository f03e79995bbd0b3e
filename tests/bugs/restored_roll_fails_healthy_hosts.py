"""A roll that a backup brings back, though it is paused, fails and cordons every host that a later roll has patched.

Breaks P85, a host fails only for the causes that rolls.md lists; and runbook.md, Restoring the store: only a host that was cordoned or evacuated at the time of the backup
may be cordoned again, and a roll that is given the same `--patch-level` "patches no host twice".

Scene: a backup is taken as a roll ends. Later a second roll patches every host, and completes. The backup is restored, and the runbook followed:
the old roll is cancelled, and the missing one submitted again. With `control` the backup is from before the first roll.

Cause: examine() in core/fleet/jobs/health.cc compared a host's boot and level with those in a restored record, and find_past_harm() took the difference for harm.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    fleet.start()
    member = fleet.controllers["c0"]
    hosts = lambda: {host["id"]: host for host in fleet.get("hosts")["items"]}
    back_up = lambda: member.ask_store("backup", str(BACKUP)).check_returncode()

    def roll(level, soak_s=0):
        """Patches by hand each host that the roll lists, until it has no more to do."""
        limits = {"soak_s": soak_s, "patch_level": level}
        path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], **limits)["id"]
        patched, deadline = [], time.time() + 60
        while (done := fleet.get(path)["hosts"])["done"] < done["total"]:
            assert time.time() < deadline
            for name, host in hosts().items():
                if host["state"] == "patching" and host["safe_to_reboot"] and name not in patched:
                    patched.append(name)
                    fleet.reboot(name, level=level)
            time.sleep(0.1)
        return path, patched

    if CONTROL:
        back_up()
    first, _ = roll("one", soak_s=3)
    if not CONTROL:
        back_up()
    until(lambda: fleet.get(first)["state"] == "completed", "the first roll", 60)
    second, _ = roll("two")
    until(lambda: fleet.get(second)["state"] == "completed", "the second roll", 60)
    assert all(host["state"] == "in_service" for host in hosts().values())

    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    member.boot()
    until(lambda: fleet.call("GET", "/v1/" + second)[0] == 404, "the restored store", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(2)
    if not CONTROL and fleet.get(first)["state"] not in ENDED:  # a slow backup may miss the soak
        fleet.post(first + "/cancel")
        until(lambda: fleet.get(first)["state"] in ENDED, "the old roll to end", 30)
    closed = {
        name: host["reason"] for name, host in hosts().items() if host["state"] != "in_service"
    }
    _, again = roll("two")
    if closed or again:
        return f"the restored roll closed {closed}; the roll that was submitted again patched {again} twice"


main(check)
