"""A new hosts file gives all of a cell's hosts to another. A cordon that is confirmed while the controllers' files differ is lost.

With `control` every controller has read the file before the cordon.

Breaks P45 and P118. Cause: `welcome` (controller/cells/arrivals.cc) awaits no release from a cell that its own file lacks,
though that cell's leader may have the old file, and still take commands.
"""

import signal

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(controllers=3, racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")  # or the host would be called safe, and stay closed by itself

    def leaders():
        names = [cell.get("leader") for cell in fleet.get("status")["cells"] if cell["available"]]
        return len(set(names)) == 2 and names

    until(leaders, "the cells to have different leaders", 60)
    time.sleep(3)
    old, new = until(leaders, "the cells to have different leaders", 60)
    everyone, right = fleet.controllers, credentials.HOSTS_FILE.read_text()
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    credentials.HOSTS_FILE.write_text(right.replace("cell0", "cell1"))
    for name, controller in everyone.items():
        if name != old or CONTROL:
            controller.process.send_signal(signal.SIGHUP)
    until(lambda: "cell1" in cells_with(fleet, "r0h0"), "cell1 to have the host", 60)
    time.sleep(3)
    fleet.controllers = {old: everyone[old]}
    fleet.post("hosts/r0h0/cordon", reason="bad memory")
    fleet.controllers = everyone
    reload_controllers(fleet)
    until(lambda: cells_with(fleet, "r0h0") == ["cell1"], "r0h0 to be in cell1 alone", 60)
    for name in ("r0h0", "r0h1"):
        fleet.hosts[name].flags["cell"] = "cell1"
        fleet.reboot(name)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if (now := shown()[0]).get("reason") != "bad memory":
        return f"the cordon was confirmed, and the host is now {now['state']} in {now['cell']}"


main(check)
