"""A cell forgets its part of a job that is still running elsewhere, once it has had 200 later jobs.

A roll's part in cell0 ends with a failed host, and its part in cell1 goes on. After 200 small jobs in cell0 the roll no longer shows that failure, and
tells the operator to submit it again with the same key. That patches cell0's hosts a second time.

Breaks: docs/reference/openapi.yaml:206 ("The same key and body give the same job again"; no document names this limit), and rolls.md:22.
Cause: core/fleet/reconciler.cc:387-394 goes by the cell's own part; api/submit_job.cc:53 takes a missing part for one that never arrived.
CONTROL=1 runs 20 small jobs.
"""

from fleet import *


def check():
    runs = sandbox.ROOT / "runs"
    patch = shell_script(
        "patch.sh", f"echo $1 >>{runs}\ncase $1 in r0h0) exit 1;; r1*) sleep 600;; esac"
    )
    fleet = Fleet(racks_per_cell=1, flags={"patch-command": patch})
    fleet.start()
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_failed_patches": 1}
    job = until(lambda: fleet.call("POST", "/v1/jobs", roll, "weekend")[1].get("id"), "the roll")
    until(
        lambda: (now := fleet.get(f"jobs/{job}"))["hosts"]["done"] == 1 and now.get("failures"),
        "cell0's part",
    )

    for _ in range(20 if os.environ.get("CONTROL") else 200):
        body = {"kind": "evacuate", "hosts": ["r0h1"]}
        until(lambda: fleet.call("POST", "/v1/jobs", body)[0] == 201, "a small job")
    fleet.must("GET", "/v1/jobs")
    time.sleep(1)
    shown = fleet.get(f"jobs/{job}")
    fleet.call("POST", "/v1/jobs", roll, "weekend")
    time.sleep(5)
    patches = runs.read_text().split().count("r0h1")
    if not shown.get("failures") or patches > 1:
        return (
            f"the roll shows {shown['hosts']['total']} of its 4 hosts, {len(shown.get('failures', []))} failures, and '{shown.get('reason')}'; "
            f"after that, r0h1 has been patched {patches} times"
        )


main(check)
