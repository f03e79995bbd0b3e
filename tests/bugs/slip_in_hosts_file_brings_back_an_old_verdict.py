"""A host has been to another cell and back. That cell's hosts file alone then claims it for a moment, and its old verdict returns.

Scene: the host is wrongly declared dead in cell1, and returns in cell0, which retracts the loss of its guest. A wrong file reaches only
the leader of cell1, and is put right. Cell0 then reads its records again while the host is silent, and calls the running guest lost.

Breaks P30. Cause: `is_return` (controller/cells/arrivals.cc) holds if the other cell has ever had the host from this one.

With `control` the file has no slip. With `meanwhile` the guest is looked at during the slip.
"""

import signal

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(controllers=3, racks_per_cell=1)
    fleet.start()
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    wrong = right.replace("r0h0 r0 cell0", "r0h0 r0 cell1")
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    cells = lambda: cells_with(fleet, "r0h0")

    def give_to(cell):
        credentials.HOSTS_FILE.write_text(right if cell == "cell0" else wrong)
        reload_controllers(fleet)
        until(lambda: cells() == [cell], f"r0h0 to be in {cell} alone", 60)
        host.flags["cell"] = cell

    def silence():
        away = fleet.fault("crash", "r0h0")
        until(lambda: not shown()[0]["reachable"], "the host to be missed", 60)
        return away

    def leaders():
        led = {
            one["id"]: one.get("leader") for one in fleet.get("status")["cells"] if one["available"]
        }
        return len(set(led.values())) == 2 and led

    fleet.boot("vm", "r0h0")
    give_to("cell1")
    host.restart()
    until(
        lambda: shown()[0]["reachable"] and state_of(fleet, "vm") == "running",
        "cell1 to hear it",
        60,
    )
    away = silence()
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: state_of(fleet, "vm") == "lost", "the loss", 60)
    give_to("cell0")
    away.end()
    until(lambda: state_of(fleet, "vm") == "running", "the guest to be found", 60)
    silence()

    if not CONTROL:
        leader = fleet.controllers[
            until(leaders, "the cells to have different leaders", 60)["cell1"]
        ]
        credentials.HOSTS_FILE.write_text(wrong)
        leader.process.send_signal(signal.SIGHUP)
        until(lambda: cells() == ["cell0", "cell1"], "both cells to have the host", 60)
        if "meanwhile" in sys.argv:
            states = [vm["state"] for vm in fleet.get("vms")["items"]]
            if len(states) != 1 or "lost" in states:
                return f"during the slip, the one guest, which runs, is listed as {states}"
        credentials.HOSTS_FILE.write_text(right)
        leader.process.send_signal(signal.SIGHUP)
        until(lambda: cells() == ["cell0"], "cell1 to give the host up", 60)
    fleet.controllers[until(leaders, "the leaders", 60)["cell0"]].restart()
    until(lambda: cells() == ["cell0"], "an election in cell0", 60)
    is_lost = within(2, lambda: state_of(fleet, "vm") == "lost")
    assert runs_on(fleet, "r0h0", "vm")
    return is_lost and "a loss that cell0 had retracted came back from cell1, and the guest runs"


main(check)
