"""A host goes from cell0 to a new cell, and on to a third, where its guest is deleted. That third cell is then merged into cell0.

The deleted guest comes back as presumed lost, is paged as critical, and is said to be from a restored backup, though nothing was restored. Breaks P28 and P30.
With `control` another host stays in the third cell, so that it remains in the file.
Cause: `load_sound_records` (controller/cells/stored_records.cc) catches up only with the cell that the host first left for, and those that the file still has.
"""

import signal

import time

from admitted_rig import CONTROL, state_of
from fleet import Fleet, credentials, main, until, within
from promise_scenes import must_ferry


def give_to(fleet, cell, *hosts):
    for name in hosts:
        fleet.hosts[name].flags["cell"] = cell
    lines = (f"{one.name} {one.place.rack} {one.flags['cell']}\n" for one in fleet.hosts.values())
    credentials.HOSTS_FILE.write_text("".join(lines))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    for name in hosts:
        fleet.hosts[name].restart()
    shown = lambda name: fleet.call("GET", "/v1/hosts/" + name)[1]
    is_there = lambda name: (now := shown(name)).get("reachable") and now["cell"] == cell
    until(lambda: all(map(is_there, hosts)), f"the hosts to be in {cell}", 60)


def check():
    fleet = Fleet(racks=3, hosts_per_rack=2, racks_per_cell=1)
    fleet.start()
    fleet.boot("web", "r0h0")
    give_to(fleet, "cell1", "r0h0")
    give_to(fleet, "cell2", "r0h0")
    must_ferry(fleet, "vm delete web --yes")
    until(lambda: state_of(fleet, "web") == 404, "the deletion", 60)
    give_to(fleet, "cell0", "r0h0", "r2h0", *([] if CONTROL else ["r2h1"]))
    if within(10, lambda: fleet.get("vms")["items"]):
        time.sleep(5)
        return f"the deleted guest is back as {[(vm['state'], vm.get('reason')) for vm in fleet.get('vms')['items']]}"


main(check)
