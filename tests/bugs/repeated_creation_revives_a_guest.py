"""A creation that names no host is repeated with its key, after its guest was deleted, and makes a second guest.

The first cell that it tried had no room, so only the second has a receipt. By the repeat, the first has room.
Breaks P23, and controller.md, Late requests. With `control` that cell stays full.
"""

from fleet import Fleet, main, until
from promise_scenes import CONTROL


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=1)
    fleet.start()
    for full in fleet.hosts:  # The name decides which cell is tried first.
        create = lambda: fleet.call("POST", "/v1/vms", {"id": "db", "memory_mib": 16}, full)[1]
        fleet.post(f"hosts/{full}/cordon")
        first = until(lambda: create().get("uid"), "the creation", 30)
        until(lambda: fleet.get("vms/db")["state"] == "running", "db to run", 30)
        fleet.must("DELETE", "/v1/vms/" + first)
        until(lambda: fleet.call("GET", "/v1/vms/db")[0] == 404, "the deletion", 30)
        second = CONTROL and create()["uid"]
        fleet.post(f"hosts/{full}/uncordon")
        until(lambda: fleet.get(f"hosts/{full}")["state"] == "in_service", "the room", 30)
        if (second or until(lambda: create().get("uid"), "the repeat", 30)) != first:
            return f"one key made {first} and, after its deletion, another guest on {full}"


if __name__ == "__main__":
    main(check)
