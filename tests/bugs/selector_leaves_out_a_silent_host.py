"""A job with a selector leaves out a host that its leader has not heard, and completes without it.

r1h0 and r1h1 have the label. r1h0 is cut off, and the leader changes, so the new one has no report with its labels.
Then the store is emptied, so that nobody knows them.

Promise: a silent host is never left out of "all", and exit 0 means that all of what was asked is done.
"""

from fleet import *


def check():
    fleet = Fleet()
    for name in ("r1h0", "r1h1"):
        fleet.hosts[name].flags["labels"] = "disk=ssd"
    fleet.start()
    fleet.fault("cut", "r1h0")
    fleet.controllers["c0"].restart()
    request = {"kind": "evacuate", "hosts": ["all"], "selector": "disk=ssd"}
    if (total := fleet.post("jobs", **request)["hosts"]["total"]) != 2:
        return f"two hosts have the label, and the job has {total}"

    fleet.fault("power_off", "c0", disk="empty").end()
    until(lambda: fleet.call("GET", "/v1/hosts/r1h1")[1].get("reachable"), "a new leader", 60)
    status, answer = until(lambda: (r := fleet.call("POST", "/v1/jobs", request))[0] and r, "it")
    if status != 409 or "never been heard" not in answer["error"]:
        return f"nobody knows r1h0's labels, and the job gets {status}: {answer}"
    if (total := fleet.post("jobs", **request | {"selector": "rack=r1"})["hosts"]["total"]) != 2:
        return f"two hosts are in the rack, and the job has {total}"


main(check)
