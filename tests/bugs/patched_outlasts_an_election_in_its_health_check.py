"""A "patched" must outlast two elections during its host's health check.

This guards the fix of old_patched_reopens_a_safe_host.py against making the operator say it again.
"""

from promise_scenes import *


def check():
    asked, well = sandbox.ROOT / "asked", sandbox.ROOT / "well"
    health = shell_script("health", f"touch {asked}; until test -e {well}; do sleep 0.1; done")
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"health-command": health})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], canary_hosts=0, soak_s=0)["id"]
    until(lambda: fleet.get("hosts/r0h0")["safe_to_reboot"], "the host to be emptied", 60)
    fleet.post("hosts/r0h0/patched")
    until(asked.exists, "the health check", 60)
    for _ in range(2):
        down = fleet.fault("crash", "c0")
        asked.unlink()
        down.end()
        until(lambda: fleet.leader() and all_hosts_heard(fleet), "the hosts", 60)
        if not within(20, asked.exists):
            return "after an election, the roll waits for 'patched' again"
    well.touch()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the roll's end", 60)


main(check)
