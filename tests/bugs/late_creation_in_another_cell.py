"""A late creation is carried out although its guest has since been created in another cell, and deleted (P102, P28).

Scene: the network holds `create web on r0h0`. Its client gives up, creates web on r1h0, and later deletes it. The first request then arrives.
With `control` the second host is r0h1, in the same cell, and the late request gets 503.

Cause: each cell has its own fence (core/fleet/jobs/fence.cc), and a name belongs to no cell. Only the cell that creates a guest notes the request.
"""

from fleet import main, within
from promise_scenes import CONTROL, must_ferry
from two_cells_rig import connect, send, two_leaders


def check():
    fleet, _ = two_leaders()
    held = connect(fleet, "c0")
    fleet.boot("web", "r0h1" if CONTROL else "r1h0")
    must_ferry(fleet, "vm delete web --yes")
    status, answer = send(held, "POST", "vms", {"id": "web", "host": "r0h0", "memory_mib": 16})
    if status == 201 and within(10, lambda: fleet.processes_on("r0h0")):
        return "a creation that was sent before web's deletion got 201, and web runs"
    assert status == 503, answer


if __name__ == "__main__":
    main(check)
