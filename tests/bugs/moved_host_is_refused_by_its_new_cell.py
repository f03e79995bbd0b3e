"""An empty host that is given to another cell by restarting its agent is refused there, until that cell's next election.

Terms are counted for each cell, but the host keeps one highest term. If its old cell's was higher, the new leader takes it for a liar.
It is shown only as unreachable.

Promise: "Empty a host before you move it to another cell" (controller.md:60) asks for no reboot.
Cause: State::open() keeps the saved term and its proof when the cell changes (host/state.cc:13), and challenge() hangs up (cell_worker.cc:190).

With `reboot` as an argument the host is rebooted.
"""

import signal
from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1, controllers=3)
    fleet.start()

    def cells():
        found = fleet.get("status")["cells"]
        return all(cell["available"] for cell in found) and sorted(
            found, key=lambda cell: cell["term"]
        )

    def uneven():
        low, high = until(cells, "leaders")
        if low["term"] == high["term"] and low["leader"] != high["leader"]:
            fleet.controllers[high["leader"]].restart()
            time.sleep(10)
        return low["term"] < high["term"] and (low["id"], high["id"])

    new, old = until(uneven, "cells in different terms", 90, 1)
    name = f"r{old[-1]}h0"
    lines = (
        f"{other} {host.place.rack} {new if other == name else host.place.cell}\n"
        for other, host in fleet.hosts.items()
    )
    credentials.HOSTS_FILE.write_text("".join(lines))
    for controller in fleet.controllers.values():
        controller.process.send_signal(signal.SIGHUP)
    fleet.hosts[name].flags["cell"] = new
    fleet.reboot(name) if "reboot" in sys.argv else fleet.hosts[name].restart()
    if not within(
        30,
        lambda: any(
            host["id"] == name and host["reachable"]
            for host in fleet.get(f"hosts?cell={new}")["items"]
        ),
    ):
        return f"{name} is still unreachable in {new} after 30 s; the terms are {[(cell['id'], cell['term']) for cell in cells()]}"


main(check)
