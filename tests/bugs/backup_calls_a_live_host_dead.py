"""A backup has a host as dead. It has since come back and taken a guest, and is cut off when that backup is restored.

The guest gets 404, and its name is given to another. With `control` the backup is from before the host's death.

Breaks P25 of tests/promises/README.md. Cause: `is_unaccounted` believes a death that only the store remembers.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    fleet.start()
    host = lambda: fleet.get("hosts/r1h0")
    if CONTROL:
        back_up(fleet)
    off = fleet.fault("power_off", "r1h0")
    until(lambda: not host()["reachable"], "the host to be missed", 60)
    fleet.post("hosts/r1h0/declare-dead")
    if not CONTROL:
        back_up(fleet)
    off.end()
    until(lambda: host()["reachable"], "its return", 60)
    fleet.post("hosts/r1h0/uncordon")
    until(lambda: host()["state"] == "in_service", "it to open", 60)
    fleet.boot("vm", "r1h0")
    fleet.fault("cut", "r1h0")
    restore(fleet)
    until(lambda: fleet.call("GET", "/v1/hosts")[1].get("items"), "a new leader", 60)
    if within(5, lambda: state_of(fleet, "vm") == 404):
        created = fleet.call("POST", "/v1/vms", {"id": "vm", "memory_mib": 16})[0]
        return f"r1h0 is unheard and runs {fleet.processes_on('r1h0')}; that guest gets 404, and a creation of its name {created}"
    # A declaration to this store is believed, also by its next leader.
    fleet.post("hosts/r1h0/declare-dead")
    fleet.controllers["c0"].crash()()
    if not within(30, lambda: state_of(fleet, "other") == 404):
        return f"r1h0 was declared dead anew, and an unknown name gets {fleet.call('GET', '/v1/vms/other')}"


main(check)
