"""A host that was once declared dead in a cell is given back to it. The old death returns, and its running guest is called lost.

Scene: the host is wrongly declared dead in cell0, and returns in cell1, where the loss of its guest is retracted. It is then given back to cell0.
With `uncordoned` it is put in service in cell1 first. With `cordoned` it is then cordoned again, and is quarantined on its return.

Promise: P30, a running guest is not called lost once its host has returned; P47 and P49.

Cause: take_over (controller/cells/arrivals.cc) keeps the old record's declared_dead unless the host is open now, and take_guests keeps the old
record's life unless the guest has moved.

With `control` the host returns in cell0, and never leaves it.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    state = lambda: shown()[0]["state"]

    def give_to(cell):
        cell = "cell0" if CONTROL else cell
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
        reload_controllers(fleet)
        until(lambda: cells_with(fleet, "r0h0") == [cell], f"r0h0 to be in {cell} alone", 60)
        host.flags["cell"] = cell

    fleet.boot("vm", "r0h0")
    away = fleet.fault("crash", "r0h0")
    until(lambda: not shown()[0]["reachable"], "the host to be missed", 60)
    fleet.post("hosts/r0h0/declare-dead")
    give_to("cell1")
    away.end()
    until(lambda: state() == "quarantined", "the host to return", 60)
    until(lambda: state_of(fleet, "vm") == "running", "the guest to be found", 60)
    if "uncordoned" in sys.argv or "cordoned" in sys.argv:
        fleet.post("hosts/r0h0/uncordon")
        until(lambda: state() == "in_service", "the host to open", 60)
    if "cordoned" in sys.argv:
        fleet.post("hosts/r0h0/cordon", reason="it changes its cell")
    before = state()
    give_to("cell0")
    is_lost = within(3, lambda: state_of(fleet, "vm") == "lost")
    meanwhile = state()
    assert runs_on(fleet, "r0h0", "vm")
    host.restart()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    is_as_before = within(5, lambda: state() == before)
    if is_lost or meanwhile == "dead" or not is_as_before:
        guest = "lost" if is_lost else "not lost"
        return f"r0h0 was {before}. Back in cell0 it was shown as {meanwhile} and its running guest as {guest}; it is now {state()}"


main(check)
