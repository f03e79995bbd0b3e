"""A "patched" that an old store still has under its health check reopens a host that has since been called safe.

The store's disks are copied during that check. The host opens, and is then emptied and called safe,
in the same boot and term. Every disk goes back, and the next leader finishes the old check.
With `control` the store keeps its disk.
"""

from promise_scenes import *


def check():
    asked, well = sandbox.ROOT / "asked", sandbox.ROOT / "well"
    health = shell_script("health", f"touch {asked}; until test -e {well}; do sleep 0.1; done")
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"health-command": health})
    fleet.start()
    host = lambda: fleet.call("GET", "/v1/hosts/r0h0")[1]
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], canary_hosts=0, soak_s=0)["id"]
    until(lambda: host().get("safe_to_reboot"), "the host to be emptied", 60)
    fleet.post("hosts/r0h0/patched")
    until(asked.exists, "the health check", 60)
    fleet.controllers["c0"].remember_disk()
    well.touch()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the roll's end", 60)
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"])
    until(lambda: host().get("safe_to_reboot"), "the host to be safe", 60)
    fleet.fault("power_off", "c0", disk="kept" if CONTROL else "old").end()
    until(lambda: fleet.leader() and all_hosts_heard(fleet), "the hosts", 60)
    if within(8, lambda: host().get("state") == "in_service"):
        return "r0h0 was called safe to reboot, and an old store's 'patched' has reopened it"


main(check)
