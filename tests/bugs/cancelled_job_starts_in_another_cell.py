"""A roll is cancelled while only one of its two cells has it. The other cell's part then comes, and takes a host down.

Here that part is erased from the store, as if it had never been written, and comes with the client's repeat.

Breaks P22 and P56 of tests/promises/README.md. Cause: a part that came late never asked how the others stood.
"""

import base64

from fleet import *


def check():
    (runs := sandbox.ROOT / "runs").touch()
    patch = shell_script("patch", f"echo $1 >>{runs}")
    fleet = Fleet(racks_per_cell=1, flags={"patch-command": patch})
    fleet.start()
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_hosts_down": 4}
    submit = lambda: fleet.call("POST", "/v1/jobs", roll, "weekend")
    roll["not_before"] = begins = int(time.time()) + 10
    job = until(lambda: submit()[1].get("id"), "the job", 60)
    key = base64.b64encode(f"ferry/cells/cell1/records/job/{job}".encode()).decode()
    assert fleet.post(f"jobs/{job}/pause")["state"] == "paused"
    controller = fleet.controllers["c0"]
    system.freeze(controller.process.pid)
    time.sleep(1)  # for a write that is on its way
    assert fleet.etcd("kv/deleterange", key=key).get("deleted") == "1"
    controller.crash()()
    view = lambda: fleet.get(f"jobs/{job}")
    assert view()["hosts"]["total"] == 2
    assert fleet.post(f"jobs/{job}/cancel")["state"] in ("cancelling", "cancelled")
    time.sleep(max(0, begins - time.time()))
    before = runs.read_text()
    until(lambda: submit()[0] not in (0, 503), "the repeat", 60)
    time.sleep(3)
    within(15, lambda: view()["state"] == "cancelled")
    hosts = fleet.get("hosts?cell=cell1")["items"]
    closed = [host["id"] for host in hosts if host["state"] != "in_service"]
    if view()["state"] != "cancelled" or runs.read_text() != before or closed:
        return (
            f"the job was cancelled, and is {view()['state']}; it has patched "
            f"{runs.read_text().split()} and left {closed} closed"
        )


main(check)
