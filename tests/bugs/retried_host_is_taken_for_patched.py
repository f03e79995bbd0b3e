"""A host that crashed before its turn, and is retried while it is away, is taken to be back from its patch.

A roll has no patch command. A host that waits for its turn loses power, and its guest with it, which halts the roll.
The operator deletes the guest, retries the host and resumes. The host boots, and counts as patched, though it was never
called safe to reboot and nobody patched it.

Breaks P72 and P73 of tests/promises/README.md. Cause: `retry_host` takes any empty host that is away to be in its patch.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, power_probe=True)
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, mib=4)
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    job = "jobs/" + fleet.post("jobs", **roll, max_hosts_down=1)["id"]
    due = lambda: [
        h["id"] for h in fleet.get("hosts?state=patching")["items"] if h["safe_to_reboot"]
    ]
    (first,) = until(due, "the first host to be safe", 60)
    name = next(h["id"] for h in fleet.get("hosts?state=in_service")["items"] if h["vms"])
    power_on = fleet.hosts[name].power_off()
    until(lambda: fleet.get(job)["state"] == "halted", "the halt", 60)
    until(lambda: not fleet.get("migrations?active=true")["items"], "the moves to end", 60)
    for vm in fleet.get(f"vms?host={name}")["items"]:
        fleet.must("DELETE", f"/v1/vms/{vm['uid']}")
    until(lambda: not fleet.get(f"vms?host={name}")["items"], "the deletions", 60)
    fleet.post(f"hosts/{name}/retry")
    fleet.post(f"{job}/resume")
    power_on()
    until(lambda: fleet.get(f"hosts/{name}")["reachable"], "the host's return", 60)
    if within(5, lambda: fleet.get(f"hosts/{name}")["patched"]):
        return (
            f"{name} counts as patched, though it only crashed and was never offered for its patch"
        )
    assert not fleet.reboot(first)
    until(lambda: due() and first not in due(), "the roll to go on", 60)


main(check)
