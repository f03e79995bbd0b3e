"""A change that takes no body ignores any body, so one that says `"dry_run": true` is carried out.

    delete  destroys the guest
    cancel  cancels the job

With `control` the same word is in the query, and is refused with 400.
"""

import json
import sys
import time

from admitted_rig import CONTROL
from fleet import Fleet, main, within


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    query, body = ("?dry_run=true", None) if CONTROL else ("", {"dry_run": True})
    if "cancel" in sys.argv:
        job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 600)[
            "id"
        ]
        status, _ = fleet.call("POST", f"/v1/jobs/{job}/cancel{query}", body)
        if (state := fleet.get(f"jobs/{job}")["state"]) != "running":
            return f"a cancel with the body {json.dumps(body)} got {status}, and the job is {state}"
        return None
    status, _ = fleet.call("DELETE", f"/v1/vms/{fleet.get('vms/vm')['uid']}{query}", body)
    if within(5, lambda: not fleet.processes_on("r0h0")):
        return f"a DELETE with the body {json.dumps(body)} got {status}, and the running guest was destroyed"


main(check)
