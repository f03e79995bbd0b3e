"""What an operator confirmed about a host is lost when the hosts file changes that host's cell.

`uncordon`: a cordoned host is given to the wrong cell, and uncordoned there. The file is mended, and it stays closed.
`third`: it is cordoned in cell0 and uncordoned in cell1, serves in cell2, and is cordoned again on its return to cell0.
`dead`: it is declared dead, and returns in another cell, where it is in service and not quarantined.
`deletion`: a guest's deletion is confirmed while its agent is down. The agent returns in another cell, and the guest lives on.
`unlisted`: it is cordoned in cell1 and taken out of the file, and a controller restarts with a file that has it in cell0 again.
With `control` the host never changes its cell.

Breaks P47, P48, P27 and P45 of tests/promises/README.md. Cause: `welcome` in stored_records.cc.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks=3 if "third" in sys.argv else 2, racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    state = lambda: shown()[0]["state"]
    heard = lambda: until(lambda: all_hosts_heard(fleet), "the hosts", 60)

    def give_to(cell, agent_too=True, reload=lambda: reload_controllers(fleet)):
        cell = "cell0" if CONTROL else cell
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
        reload()
        until(lambda: cells_with(fleet, "r0h0") == [cell], f"r0h0 to be in {cell} alone", 60)
        if agent_too:
            host.flags["cell"] = cell

    def move_to(cell):
        give_to(cell)
        host.restart()
        heard()

    if "uncordon" in sys.argv or "third" in sys.argv:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        until(lambda: host.ask().get("cordoned"), "the host to close", 60)
        move_to("cell1") if "third" in sys.argv else give_to("cell1", agent_too=False)
        fleet.post("hosts/r0h0/uncordon")
        if "third" in sys.argv:
            until(lambda: state() == "in_service", "the host to open", 60)
            move_to("cell2")
            assert state() == "in_service"
        give_to("cell0")
        if "third" in sys.argv:
            host.restart()
        heard()
        if not within(15, lambda: state() == "in_service"):
            return (
                f"the uncordon was confirmed, and the host is {state()}: {shown()[0].get('reason')}"
            )
    elif "unlisted" in sys.argv:
        move_to("cell1")
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        until(lambda: host.ask().get("cordoned"), "the host to close", 60)
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", ""))
        reload_controllers(fleet)
        time.sleep(5)
        give_to("cell0", reload=lambda: fleet.controllers["c0"].crash()())
        fleet.reboot("r0h0")
        heard()
        if shown()[0].get("reason") != "bad memory":
            return f"the cordon was confirmed, and the host is now {state()}"
    else:
        uid = fleet.get("vms/vm")["uid"]
        away = fleet.fault("crash", "r0h0")
        until(lambda: not shown()[0]["reachable"], "the host to be missed", 60)
        if "dead" in sys.argv:
            assert fleet.post("hosts/r0h0/declare-dead")["state"] == "dead"
        else:
            assert fleet.must("DELETE", f"/v1/vms/{uid}")["state"] == "deleting"
        give_to("cell1")
        meanwhile = state()
        away.end()
        heard()
        if "dead" in sys.argv and not within(5, lambda: state() == "quarantined"):
            return f"the host was declared dead, was then shown as {meanwhile}, and on its return is {state()}"
        if "deletion" in sys.argv and not within(15, lambda: not fleet.processes_on("r0h0")):
            return f"the deletion was confirmed, and the guest is {state_of(fleet, uid)}"


main(check)
