"""A job is paused while only one of its two cells has it. The other cell's part then comes, and runs.

Here that part is erased from the store, as if it had never been written, and comes with the client's repeat.

Breaks P22 and P56 of tests/promises/README.md. Cause: a part that came late never asked how the others stood.
"""

import base64

from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    roll = {"kind": "rolling", "hosts": ["all"], "not_before": int(time.time()) + 3600}
    submit = lambda: fleet.call("POST", "/v1/jobs", roll, "weekend")[1].get("id")
    job = until(submit, "the job", 60)
    key = base64.b64encode(f"ferry/cells/cell1/records/job/{job}".encode()).decode()
    controller = fleet.controllers["c0"]
    system.freeze(controller.process.pid)
    time.sleep(1)  # for a write that is on its way
    assert fleet.etcd("kv/deleterange", key=key).get("deleted") == "1"
    controller.crash()()
    assert "some of its cells" in fleet.get(f"jobs/{job}")["reason"]
    assert fleet.post(f"jobs/{job}/pause")["state"] == "paused"
    until(submit, "the repeat", 60)
    view = lambda: fleet.get(f"jobs/{job}")
    assert view()["hosts"]["total"] == 4
    if not within(15, lambda: view()["state"] == "paused"):
        return f"the job was paused, and is {view()['state']} with nobody having resumed it"
    fleet.post(f"jobs/{job}/resume")
    time.sleep(2)
    assert view()["state"] == "running"


main(check)
