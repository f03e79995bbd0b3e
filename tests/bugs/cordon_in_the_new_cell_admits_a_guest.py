"""While a host's new cell has read the hosts file and its old cell has not, a confirmed cordon is not in force (P45, P46, P18, P36).

The host is listed twice, and each request goes to whichever cell answers first. The cordon is stored in the new cell,
while the old one, which the agent still obeys, shows the host in service and gives it a guest.
With `uncordon`, an uncordon that the old cell confirms afterwards is undone once all have read the file (P47).

Scene: the file gives r0h0 to cell1, and only cell1's leader has had its SIGHUP so far. With `control` none has.

Cause: Leaders::find takes the first answer that has the host, and a cell takes commands for a host that is `unreleased` (cell_leader.cc).
"""

import signal
import sys

from admitted_rig import all_hosts_heard
from fleet import main, until, within
from promise_scenes import CONTROL, reload
from two_cells_rig import ask, give_to, two_leaders


def check():
    fleet, leaders = two_leaders()
    old, new = leaders["cell0"], leaders["cell1"]
    give_to("r0h0", "cell0", "cell1")
    if not CONTROL:
        fleet.controllers[new].process.send_signal(signal.SIGHUP)
        is_taken = lambda: "r0h0" in str(fleet.call("GET", "/v1/hosts?cell=cell1")[1].get("items"))
        until(is_taken, "cell1 to have the host", 60)
    listed = [host["id"] for host in fleet.get("hosts")["items"]].count("r0h0")
    status, host = ask(fleet, new, "POST", "hosts/r0h0/cordon", {"reason": "bad memory"})
    assert status == 200, host
    if listed != 1 or host["cell"] != "cell0":
        return f"r0h0 obeys cell0, but is listed {listed} times, and {host['cell']} took its cordon"
    if "uncordon" in sys.argv:
        until(lambda: ask(fleet, old, "POST", "hosts/r0h0/uncordon")[0] == 200, "the uncordon", 20)
        reload(fleet)
        fleet.hosts["r0h0"].flags["cell"] = "cell1"
        fleet.hosts["r0h0"].restart()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
        if not within(30, lambda: fleet.get("hosts/r0h0")["state"] == "in_service"):
            host = fleet.get("hosts/r0h0")
            return f"r0h0's last order was a confirmed uncordon, but it is {host['state']}: {host.get('reason')}"
        return None
    state = ask(fleet, old, "GET", "hosts/r0h0")[1]["state"]
    request = {"id": "web", "host": "r0h0", "memory_mib": 16}
    status, _ = ask(fleet, old, "POST", "vms", request)
    if status == 201 and within(10, lambda: fleet.processes_on("r0h0")):
        return f"after a confirmed cordon, r0h0 was shown as {state} and given a new guest"


if __name__ == "__main__":
    main(check)
