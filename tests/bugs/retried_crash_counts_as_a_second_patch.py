"""A patched host that crashes in service, and is retried while it is away, is never patched again.

A roll has no patch command. Its canary is patched, takes a guest and loses power, which halts the roll. The operator deletes the
lost guest, retries the host and resumes. The host only boots. It is never called safe to reboot, counts as patched, and is given
guests on the firmware that failed.

Breaks rolls.md (`ferry host retry` empties a host and patches it again). Cause: `retry_host` took any empty host that was away,
and had ever been patched, to be in the middle of its patch.

With `control` the host is retried once it is back.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, power_probe=True)
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, mib=4)
    roll = {"kind": "rolling", "hosts": ["all"], "patch_level": "new", "soak_s": 600}
    job = "jobs/" + fleet.post("jobs", **roll)["id"]
    due = lambda: [
        h["id"] for h in fleet.get("hosts?state=patching")["items"] if h["safe_to_reboot"]
    ]
    (name,) = until(due, "the canary to be safe", 60)
    assert not fleet.reboot(name, "new")
    is_calm = lambda: not fleet.get("migrations?active=true")["items"]
    until(lambda: fleet.processes_on(name) and is_calm(), "the canary to carry a guest", 60)

    power_on = fleet.hosts[name].power_off()
    until(lambda: fleet.get(job)["state"] == "halted" and is_calm(), "the halt", 60)
    for vm in fleet.get(f"vms?host={name}")["items"]:
        fleet.must("DELETE", f"/v1/vms/{vm['uid']}")
    until(lambda: not fleet.get(f"vms?host={name}")["items"], "the deletions", 60)
    if CONTROL:
        power_on()
        until(lambda: fleet.get(f"hosts/{name}")["reachable"], "the host's return", 60)
    fleet.post(f"hosts/{name}/retry")
    fleet.post(f"{job}/resume")
    if not CONTROL:
        power_on()
    fleet.post(f"{job}/change", soak_s=1)
    patched = set()

    def has_had_its_turn():
        """Another host may have become the canary while this one was away."""
        if name in (hosts := due()) or fleet.processes_on(name):
            return True
        for other in set(hosts) - patched:
            patched.add(other)
            assert not fleet.reboot(other, "new")

    until(has_had_its_turn, "its patch, or a guest", 120)
    if guests := fleet.processes_on(name):
        return f"{name} was retried, was never offered for its patch again, and now runs {guests}"


main(check)
