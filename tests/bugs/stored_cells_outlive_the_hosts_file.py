"""A cell that no hosts file has stays for good, and keeps its share of the fleet's ceiling.

The store remembers its leader, as it does for each cell that a stolen key invented under an earlier version.
Here the cell was real, and its hosts have been switched off and taken out of the file.
"""

import signal

from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1, controllers=3)
    fleet.start()
    lines = credentials.HOSTS_FILE.read_text().splitlines(keepends=True)
    credentials.HOSTS_FILE.write_text("".join(line for line in lines if "cell1" not in line))
    for name in ("r1h0", "r1h1"):
        fleet.hosts[name].power_off()
    for controller in fleet.controllers.values():
        controller.process.send_signal(signal.SIGHUP)
    cells = lambda: [cell["id"] for cell in fleet.get("status")["cells"]]
    if not within(20, lambda: cells() == ["cell0"]):
        return f"the hosts file has one cell, and the fleet has {cells()}"


main(check)
