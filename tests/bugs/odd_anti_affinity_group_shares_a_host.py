"""Two guests of one anti-affinity group are put on one host, if the group's name ends in a carriage return.

The API accepts that name, as a script that reads a DOS file would give it, but a host's report has the character replaced.
With `control` the name is plain.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    roll = {"kind": "rolling", "hosts": ["all"], "patch_level": "2\r", "dry_run": True}
    request = {"memory_mib": 4, "anti_affinity": "quorum" if CONTROL else "quorum\r"}
    if fleet.call("POST", "/v1/vms", request | {"id": "a", "host": "r0h0"})[0] == 400:
        if fleet.call("POST", "/v1/jobs", roll)[0] != 400:
            return "a roll may ask for a patch level that no host can report"
        return None
    until(lambda: fleet.get("vms/a")["state"] == "running", "a to run", 30)
    fleet.must("POST", "/v1/vms", request | {"id": "b", "host": "r0h1"})
    until(lambda: fleet.get("vms/b")["state"] == "running", "b to run", 30)
    if fleet.ferry("evacuate r0h1 --timeout 10").returncode == 0:
        return f"an evacuation has put both guests of a group on r0h0: {fleet.processes_on('r0h0')}"


main(check)
