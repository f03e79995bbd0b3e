"""A job goes on saying only "1 guest lost" after that guest, which was deleted while it was lost, has come back.

Cause: the deletion removes the record that ties the guest to the job, so Reconciler::note_return is not called.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("db", "r0h0", 8)
    wake = fleet.hosts["r0h0"].pause()
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "its silence", 60)
    path = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"], must_fit=False)["id"]
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: fleet.get(path)["state"] == "failed", "the job to fail", 60)
    assert "1 guest lost" in fleet.get(path)["reason"]
    fleet.must("DELETE", "/v1/vms/" + fleet.get("vms/db")["uid"])
    until(lambda: state_of(fleet, "db") == 404, "the deletion", 60)
    wake()
    until(lambda: state_of(fleet, "db") == "running", "the guest to come back", 60)
    for when in ("", ", after a restart of the controller"):
        if not within(20, lambda: "found again" in fleet.get(path)["reason"]):
            return f"the guest runs, and its job says {fleet.get(path)['reason']!r}{when}"
        assert fleet.get(path)["state"] == "failed"
        if not when:
            fleet.controllers["c0"].restart()


main(check)
