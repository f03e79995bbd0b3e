"""A host that once changed its cell is taken out of the hosts file. Its first cell then shows it again, with the guests of that day.

Promise: P24 and P25, each host and each guest is listed once, and a name means one guest.

Cause: HostsFile::is_elsewhere is false for a host that is in no cell, so load_sound_records takes it for given back.

With `control` the host never changes its cell.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: cells_with(fleet, "r0h0")
    guests = lambda: [(one["id"], one["cell"], one["state"]) for one in fleet.get("vms")["items"]]
    if not CONTROL:
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", "r0h0 r0 cell1"))
        reload_controllers(fleet)
        host.flags["cell"] = "cell1"
        host.restart()
        until(lambda: shown() == ["cell1"] and all_hosts_heard(fleet), "cell1 to hear r0h0", 60)
    credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", ""))
    reload_controllers(fleet)
    if within(10, lambda: len(guests()) > 1):
        return f"one guest runs, and {guests()} are listed; r0h0 is in {shown()}, and GET by its name gives {state_of(fleet, 'vm')}"


main(check)
