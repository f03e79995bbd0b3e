"""An empty host is taken out of the hosts file, and later listed in another cell. That cell never heeds it.

Promise: controller.md, "To move a host to another cell, change its line and its agent's --cell". The host is connected and well,
but is shown as unreachable, takes no guest and can't be patched, until its old cell happens to have an election.

Cause: the new cell waits for the old one to write away/HOST, which only a new leader does. CellLeader::follow_files ends the old
cell's term only for a host that Cell::hosts() lists, and that leaves out a retired one.

With `control` the host's line is changed in one step.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    power_on = host.power_off()
    if not CONTROL:
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", ""))
        reload_controllers(fleet)
        until(lambda: not shown(), "r0h0 to be retired", 60)
    credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", "r0h0 r0 cell1"))
    reload_controllers(fleet)
    until(lambda: cells_with(fleet, "r0h0") == ["cell1"], "r0h0 to be in cell1", 60)
    host.flags["cell"] = "cell1"
    power_on()
    if not within(30, lambda: shown()[0]["reachable"]):
        return f"r0h0 has run in its new cell for 30 s, and is {shown()[0]['state']}: {shown()[0].get('reason')}"


main(check)
