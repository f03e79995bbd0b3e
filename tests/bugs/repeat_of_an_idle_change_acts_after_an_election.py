"""A change that found nothing to do has no stored receipt, so after an election its repeat is carried out (controller.md, Late requests; P28, P23).

Scene: a guest exists, and the same creation is asked for under a key (as by `ferry vm create` in a script that is run again). It gets 201.
The leader restarts, and the guest is deleted. The repeat of that request makes the guest again.
With `control` the leader does not restart.

Cause: CellLeader::poll (cell_leader.cc) writes receipts only along with a record, and answers at once if no record has changed.
"""

import time

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, all_hosts_heard, must_ferry


def check():
    fleet = Fleet()
    fleet.start()
    request = {"id": "web", "host": "r0h0", "memory_mib": 8}
    uid = fleet.post("vms", **request)["uid"]
    until(lambda: fleet.get("vms/web")["state"] == "running", "web to run", 60)
    time.sleep(3)  # for the cell's last writes
    create = lambda: until(
        lambda: (r := fleet.call("POST", "/v1/vms", request, "key"))[0] and r, "an answer", 30
    )
    assert create()[1]["uid"] == uid
    if not CONTROL:
        fleet.controllers["c0"].restart()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    must_ferry(fleet, "vm delete web --yes")
    status, answer = create()
    if answer.get("uid", uid) != uid and within(10, lambda: fleet.processes_on("r0h0")):
        return f"the repeat got {status} with another uid, and the deleted web runs again"


if __name__ == "__main__":
    main(check)
