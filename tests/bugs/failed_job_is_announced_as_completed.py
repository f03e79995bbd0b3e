"""A job fails in one cell under a leader of 0.4, and ends in the other under a leader of 0.3.

The job has failed, but no event `job:failed` is ever made, and its last event is `job:completed`. So a webhook that
wants `job:failed` is never told, which either release alone does. Breaks P99, and controller.md, Webhooks.
Cause: 0.4 says only `part_failed` (status/reconciler.cc:286), and leaves the rest to whoever sets
`whole_has_ended` (jobs/steering.cc:189). A leader of 0.3 sets that too, and says nothing.
With `control` the controller restarts as 0.4.
"""

import threading

from fleet import Fleet, in_background, main, until, within
from packaged import NEW, OLD, restart
from promise_scenes import CONTROL, Endpoint, all_hosts_heard


def check():
    fleet = Fleet(hold=["postcopy"], racks=2, hosts_per_rack=2, racks_per_cell=1)
    pager, controller = Endpoint(fleet, "r1h1"), fleet.controllers["c0"]
    may_end, held = threading.Event(), set()
    fleet.holds.on_hold = lambda hold: held.add(hold.vm) or in_background(
        lambda: may_end.wait() and hold.release()
    )
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.boot("web", "r1h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"])["id"]
    until(lambda: len(held) == 2, "both guests to be split", 60)
    fleet.hosts["r0h1"].kill_guest("db")
    told = lambda: [
        one["state"] for one in pager.taken if one["kind"] == "job" and one["job"] == job
    ]
    until(lambda: fleet.get(f"jobs/{job}")["vms"]["lost"] == 1, "the loss in one cell", 60)

    restart(controller, NEW if CONTROL else OLD)
    until(lambda: all_hosts_heard(fleet), "the new leader", 60)
    may_end.set()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "failed", "the job to fail", 60)
    if within(30, lambda: "failed" in told()):
        return None
    restart(controller, NEW)
    until(lambda: all_hosts_heard(fleet), "the new leader", 60)
    if not within(15, lambda: "failed" in told()):
        return f"the job has failed and lost a guest, and the webhook was told only {told()}"


main(check)
