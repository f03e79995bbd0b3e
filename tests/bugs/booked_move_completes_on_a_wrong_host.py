"""A migrate job with a destination selector completes, though another job moved its guest to a host that does not match.

Promise: "completed" means that all of what was asked is done.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    later = {"vm": "vm", "destination_selector": "rack=r1", "not_before": time.time() + 3600}
    path = "jobs/" + fleet.post("jobs", kind="migrate", **later)["id"]
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"], destination_selector="name=r0h1")
    until(lambda: fleet.get("vms/vm")["host"] == "r0h1", "the evacuation", 60)
    if within(10, lambda: fleet.get(path)["state"] == "completed"):
        return "the move to rack r1 is completed, and its guest is on r0h1"


main(check)
