"""An evacuation that is booked for later keeps an urgent one from any of its hosts.

Promise: an urgent evacuation is blocked by no idle job.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    fleet.post("jobs", kind="evacuate", hosts=["r0"], not_before=time.time() + 3600)
    status, answer = fleet.call(
        "POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h0"], "urgent": True}
    )
    if not within(15, lambda: not fleet.processes_on("r0h0")):
        return (
            f"the urgent evacuation got {status} ({answer.get('error')}), and r0h0 keeps its guest"
        )


main(check)
