"""A job's count of moved guests goes back when a guest that it has moved is deleted.

An evacuation has moved one guest of two, and is slowly moving the other. The first is deleted. The job then says that it has moved none.

Breaks P18 of tests/promises/README.md. Cause: `count_guests` counts the guests that still exist.
With `lost` as an argument the guest dies instead, and the job must count it both as moved and as lost.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("small", "r0h0", mib=2, more={"priority": 1}, accesses_per_s=1)
    fleet.boot("large", "r0h0", mib=128, accesses_per_s=1)
    limits = {"max_in_flight": 1, "bandwidth_mbit": 8}  # two minutes for the large one
    job = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"], **limits)["id"]
    moved = lambda: fleet.get(job)["vms"].get("moved", 0)
    until(moved, "the first move", 60)
    if "lost" in sys.argv:
        assert fleet.hosts[fleet.get("vms/small")["host"]].kill_guest("small")
        until(lambda: fleet.get(job)["vms"].get("lost"), "the loss", 60)
        return None if moved() else "the job had moved 1 guest, and says 0 once that guest is lost"
    uid = fleet.get("vms/small")["uid"]
    fleet.must("DELETE", f"/v1/vms/{uid}")
    until(lambda: fleet.call("GET", f"/v1/vms/{uid}")[0] == 404, "the deletion", 60)
    if not moved():
        return "the job had moved 1 guest, and says 0 once that guest is deleted"
    fleet.controllers["c0"].restart()
    assert fleet.get(job)["state"] == "running"
    if not moved():
        return "the job had moved 1 guest, and says 0 under the next leader"


main(check)
