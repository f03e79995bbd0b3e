"""An empty host is moved to another cell, as the documents allow. Its commands then go to its old cell, and do nothing.

The old cell keeps its record for ever. `ferry host cordon` exits 0, but the host is still given guests; `safe-to-reboot` and `uncordon`
reach the wrong record too. The host is listed twice, is always "unreachable" in `ferry status`, and no `ferry roll all` ends by itself.

Promise: "Empty a host before you move it to another cell" (controller.md:60); a cordon "lasts until uncordon" (rolls.md:47).
Cause: hosts are never erased (model.h:240), even when the hosts file gives them to another cell, and Leaders::find (cells/leaders.cc:79) takes the first cell
that answers with the name. It does not ask the hosts file. Which cell is first is a race, or the one that the asked controller leads.

With `stay` as an argument the hosts are only rebooted.
"""

import signal
from fleet import *

MOVES = {"r0h0": "cell1", "r0h1": "cell1", "r1h0": "cell0", "r1h1": "cell0"}


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=3)
    fleet.start()
    if "stay" not in sys.argv:
        lines = (
            f"{name} {host.place.rack} {MOVES.get(name, host.place.cell)}\n"
            for name, host in fleet.hosts.items()
        )
        credentials.HOSTS_FILE.write_text("".join(lines))
        fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
        for name, cell in MOVES.items():
            fleet.hosts[name].flags["cell"] = cell
    for name in MOVES:
        fleet.reboot(name)
    fleet.controllers["c0"].restart()
    in_service = lambda: [host["id"] for host in fleet.get("hosts?state=in_service")["items"]]
    time.sleep(4)
    until(lambda: len(in_service()) == len(fleet.hosts), "every host to be back")

    assert fleet.ferry(f"host cordon {' '.join(MOVES)} --reason 'bad memory'").returncode == 0
    for cell in ("cell0", "cell1"):
        for number in range(3):
            assert (
                fleet.ferry(f"vm create {cell}-{number} --memory 16 --cell {cell}").returncode == 0
            )
    listed = [host["id"] for host in fleet.get("hosts")["items"]]
    if given := {name: guests for name in MOVES if (guests := fleet.processes_on(name))}:
        return f"`ferry host cordon` exited 0, and then these hosts were given guests: {given}; {len(listed)} hosts are listed, of {len(fleet.hosts)}"
    if len(listed) > len(fleet.hosts):
        return f"the hosts are listed as {listed}"


main(check)
