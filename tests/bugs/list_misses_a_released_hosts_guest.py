"""A host's new cell reads the hosts file first, and then its old cell does. Until the new one sees that, the fleet's list lacks the host's guest, and says nothing.

Breaks P25 and P29. That lasts for up to half a second, so the list is asked for without a pause. With `control` the old cell does not read the file.
Cause: the old cell took the host for taken over once the new one had any record of it, but that one has its guests only after its next election.
"""

import signal

from admitted_rig import CONTROL, cells_with
from fleet import main, time, until
from two_cells_rig import give_to, two_leaders


def check():
    fleet, leaders = two_leaders()
    fleet.boot("web", "r0h0")
    give_to("r0h0", "cell0", "cell1")
    fleet.controllers[leaders["cell1"]].process.send_signal(signal.SIGHUP)
    until(lambda: "cell1" in cells_with(fleet, "r0h0"), "cell1 to await r0h0", 60)
    for controller in () if CONTROL else fleet.controllers.values():
        controller.process.send_signal(signal.SIGHUP)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        status, page = fleet.call("GET", "/v1/vms")
        cells = [vm["cell"] for vm in page.get("items", [])]
        if status == 200 and not cells:
            return f"web runs, but the list of guests is {page}"
        if cells == ["cell0" if CONTROL else "cell1"]:
            return None
    raise TimeoutError("cell1 has not taken web over")


main(check)
