"""After the store is lost, a running guest whose host is cut off gets 404, and its name is given to another guest.

With `restored` the store comes back from a backup that is older than the guest. With `cell` the guest's whole cell is
cut off, and with `all` every host. With `rebooted` the other hosts reboot while the store is away.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks_per_cell=1) if "cell" in sys.argv else Fleet()
    fleet.start()
    if "restored" in sys.argv:
        back_up(fleet)
    fleet.boot("vm", "r1h0")
    uid = fleet.get("vms/vm")["uid"]
    silent = [
        name for name in fleet.hosts if name.startswith("r1" if "cell" in sys.argv else "r1h0")
    ]
    silent = list(fleet.hosts) if "all" in sys.argv else silent
    heard = [name for name in fleet.hosts if name not in silent]
    if "rebooted" in sys.argv:
        for name in heard:
            until(
                lambda: (fleet.hosts[name].data_dir / "past").exists(),
                "the host to know that it is on record",
            )
    cuts = [fleet.fault("cut", name) for name in silent]
    if "restored" in sys.argv:
        restore(fleet)
    else:
        off = fleet.fault("power_off", "c0", disk="empty")
        for name in heard if "rebooted" in sys.argv else []:
            fleet.reboot(name)
        off.end()
    # A list is answered only once every cell's leader has stopped waiting for its hosts.
    hosts = lambda: fleet.call("GET", "/v1/hosts")[1].get("items", [])
    until(
        lambda: hosts() and sum(bool(host["reachable"]) for host in hosts()) == len(heard),
        "a new leader",
        60,
    )

    requests = [
        ("GET", "/v1/vms/vm"),
        ("DELETE", f"/v1/vms/{uid}"),
        ("POST", "/v1/jobs", {"kind": "migrate", "vm": "vm"}),
        ("POST", "/v1/vms", {"id": "vm", "memory_mib": 16}),
        ("POST", "/v1/vms", {"id": "vm", "memory_mib": 16, "host": "r0h0"}),
    ]
    if within(5, lambda: state_of(fleet, "vm") == 404):
        return f"r1h0 is unheard and runs {fleet.processes_on('r1h0')}, and that guest gets 404"
    for request in requests:
        if (answer := fleet.call(*request))[0] is not None:  # which stands for 503
            return f"r1h0 is unheard and runs {fleet.processes_on('r1h0')}, and {request} gets {answer}"
    for cut in cuts:
        cut.end()
    until(lambda: all_hosts_heard(fleet) and state_of(fleet, "vm") == "running", "the guest", 60)
    if not within(20, lambda: state_of(fleet, "other") == 404):
        return f"every host is heard, and an unknown name gets {fleet.call('GET', '/v1/vms/other')}"


main(check)
