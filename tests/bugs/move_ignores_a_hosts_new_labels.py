"""A guest is handed over to a host that has stopped matching its host selector.

Breaks P51.

Scene: during a pre-copy the destination's agent restarts with another label, and the leader shows that label. The guest was created with --on-hosts.
With `job` the selector is the job's --to-hosts. With `control` it is a policy's.
"""

from fleet import main, until
from promise_scenes import CONTROL, moves
from roll_scenes import FORM, RolledFleet

POLICY = {"name": "fast", "selector": "name", "hosts": "disk=ssd"}


def check():
    fleet = RolledFleet(racks=1, rules={"policies": [POLICY] * CONTROL})
    for host in fleet.hosts.values():
        host.flags["labels"] = "disk=ssd"
    fleet.start()
    fleet.boot("a", "r0h0", 16, more={} if FORM else {"host_selector": "disk=ssd"})
    wish = {"destination_selector": "disk=ssd"} if FORM else {}
    fleet.job("evacuate", hosts=["r0h0"], mode="hybrid", bandwidth_mbit=12, **wish)
    move = until(lambda: [m for m in moves(fleet) if m["bytes_done"]], "a pre-copy", 30)[0]["id"]
    fleet.hosts["r0h1"].flags["labels"] = "disk=hdd"
    fleet.hosts["r0h1"].restart()
    until(lambda: fleet.get("hosts/r0h1")["labels"] == ["disk=hdd"], "the new label", 30)
    assert fleet.get("migrations/" + move)["state"] in ("preparing", "aborted")
    until(lambda: fleet.get("migrations/" + move).get("ended_at"), "the move's end", 45)
    if fleet.get("vms/a")["host"] == "r0h1":
        return "a guest that must run on disk=ssd was handed over to r0h1, which showed disk=hdd"


if __name__ == "__main__":
    main(check)
