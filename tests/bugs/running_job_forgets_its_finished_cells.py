"""A cell forgets its part of a job that is still running elsewhere, once it has had 200 later jobs.

An evacuation's part in cell0 ends, and its part in cell1 goes on. After 200 small jobs in cell0 the job no longer shows that part, and
tells the operator to submit it again with the same key. That empties cell0's host a second time, though it is back in service.

Breaks: docs/reference/openapi.yaml:206 ("The same key and body give the same job again"; no document names this limit), and rolls.md:22.
Cause: core/fleet/reconciler.cc:387-394 goes by the cell's own part; api/submit_job.cc:53 takes a missing part for one that never arrived.
CONTROL=1 runs 20 small jobs. With `cancelled` the job is cancelled first, which is now the only way for a part to end before the others.
"""

from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("quick", "r0h0", 2)
    fleet.boot("slow", "r1h0", 256)
    request = {"kind": "evacuate", "hosts": ["r0h0", "r1h0"], "bandwidth_mbit": 8}
    request["destination_selector"] = "name!=r0h2"
    job = until(lambda: fleet.call("POST", "/v1/jobs", request, "weekend")[1].get("id"), "the job")
    until(lambda: fleet.get(f"jobs/{job}")["hosts"]["done"] == 1, "cell0's part")
    until(lambda: fleet.get(f"jobs/{job}")["vms"]["moved"] == 1, "its move to be counted")
    if is_cancelled := "cancelled" in sys.argv:
        until(lambda: fleet.get("migrations?vm=slow&state=postcopy")["items"], "the handover")
        fleet.post(f"jobs/{job}/cancel")
        told = lambda: [one["state"] for one in fleet.get(f"events?kind=job&job={job}")["items"]]
        until(lambda: "part_cancelled" in told(), "cell0's part to end")

    for _ in range(20 if os.environ.get("CONTROL") else 200):
        body = {"kind": "evacuate", "hosts": ["r0h2"]}
        until(lambda: fleet.call("POST", "/v1/jobs", body)[0] == 201, "a small job")
    time.sleep(1)
    shown = fleet.get(f"jobs/{job}")
    assert shown["state"] == ("cancelling" if is_cancelled else "running"), shown
    fleet.call("POST", "/v1/jobs", request, "weekend")
    again = within(5, lambda: fleet.get(f"jobs/{job}")["vms"]["moved"] != 1)
    if shown["hosts"]["total"] != 2 or again:
        return (
            f"the job shows {shown['hosts']['total']} of its 2 hosts, and '{shown.get('reason')}'; "
            f"after that, r0h0 is {fleet.get('hosts/r0h0')['state']}"
        )


main(check)
