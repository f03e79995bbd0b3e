"""While the hosts file gives a host to another cell than its agent names, its running guest gets 404 and its name is given away.

That is so after a slip, and in the middle of every real change of cell. With `control` the host is only cut off.

Breaks P24 and P25 of tests/promises/README.md. Cause: the old cell sets the guest aside, and `doubt_about_absence` takes
the new cell's unheard host for one of a new fleet.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    right = credentials.HOSTS_FILE.read_text()
    cells = lambda: cells_with(fleet, "r0h0")
    if CONTROL:
        fleet.fault("cut", "r0h0")
        time.sleep(5)
    else:
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", "r0h0 r0 cell1"))
        reload_controllers(fleet)
        until(lambda: cells() == ["cell1"], "r0h0 to be in cell1 alone", 60)
    read = fleet.call("GET", "/v1/vms/vm")[0]
    created = fleet.call("POST", "/v1/vms", {"id": "vm", "memory_mib": 16, "host": "r0h1"})[0]
    within(5, lambda: fleet.processes_on("r0h1"))
    running = [name for name in fleet.hosts if "vm" in fleet.processes_on(name)]
    if read == 404 or len(running) > 1:
        return f"a running guest gets {read}, a creation of its name gets {created}, and 'vm' now runs on {running}"


main(check)
