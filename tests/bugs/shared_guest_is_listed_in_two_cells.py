"""One end of a move is given to another cell. The guest is then listed twice for good, and no command can name it.

Breaks P27, P29, P31 and P49. The first argument is the end that changes cells, `source` or `destination`.
The move is half done. With `lost` its destination has died, and its source keeps the image.
With `late` that source reports only once the new cell has taken the guest's record. With `counted` the status is judged too. With `control` no host changes cells.
Cause: a leader took a move, and its guest, from one end's report, though it would never hear the other end.
"""

import signal

import sys

from admitted_rig import CONTROL, HeldFleet, all_hosts_heard
from fleet import credentials, main, until, within

MOVED = "r0h1" if "destination" in sys.argv else "r0h0"


def give_to(fleet, cell):
    hosts = credentials.HOSTS_FILE
    old = fleet.hosts[MOVED].flags.get("cell", "cell0")
    hosts.write_text(hosts.read_text().replace(f"{MOVED} r0 {old}", f"{MOVED} r0 {cell}"))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    fleet.hosts[MOVED].flags["cell"] = cell
    fleet.hosts[MOVED].restart()


def is_heard_in(fleet, cell):
    shown = fleet.call("GET", f"/v1/hosts/{MOVED}")[1]
    return shown.get("reachable") and shown["cell"] == cell


def is_refused(fleet):
    concerns = fleet.get("status").get("concerns", [])
    return any(c["kind"] == "hosts_between_cells" and MOVED in c["subjects"] for c in concerns)


def counts_of_both_cells(fleet):
    status = fleet.get("status")
    return all(cell["available"] for cell in status["cells"]) and status["vms"]


def check():
    fleet = HeldFleet(["half"], racks_per_cell=1)
    fleet.start()
    fleet.boot("web", "r0h0", 16, pattern="idle")
    uid, job = fleet.get("vms/web")["uid"], fleet.move("web", "r0h1")
    if "lost" in sys.argv:
        power_on = fleet.hosts["r0h1"].power_off()
        until(lambda: fleet.get("jobs/" + job)["state"] == "failed", "the loss", 60)
        power_on()
        until(lambda: all_hosts_heard(fleet), "the destination to be back", 60)

    wake = fleet.hosts["r0h0"].pause() if "late" in sys.argv else None
    give_to(fleet, cell := "cell0" if CONTROL else "cell1")
    until(lambda: is_refused(fleet) or is_heard_in(fleet, cell), "the new cell's answer", 60)
    if "lost" in sys.argv and is_refused(fleet):  # as the runbook says
        give_to(fleet, cell := "cell0")
    fleet.release()
    until(lambda: is_heard_in(fleet, cell), "the host to be heard", 60)
    if wake:
        wake()
        has_it = lambda one: fleet.get(f"vms?cell={one}")["items"]
        until(lambda: has_it("cell0") and has_it(cell), "each cell's record of the guest", 60)

    within(10, lambda: all_hosts_heard(fleet))  # the other end too, which may bring the guest back
    listed = lambda noun: fleet.call("GET", f"/v1/{noun}")[1].get("items", [])
    guests = lambda: [vm["state"] for vm in listed("vms")]
    hosts = lambda: [host["id"] for host in listed("hosts")]
    wanted = ["lost" if "lost" in sys.argv else "running"], sorted(fleet.hosts)
    if not within(30, lambda: (guests(), sorted(hosts())) == wanted):
        return f"the guest is listed as {guests()}, and the hosts as {hosts()}"
    if "counted" in sys.argv:
        if (counts := until(lambda: counts_of_both_cells(fleet), "both cells", 60))["total"] != 1:
            return f"the status counts {counts}"
    deleted = fleet.ferry(f"vm delete {uid} --yes --timeout 30")
    if deleted.returncode != 0:
        return f"its deletion says: {deleted.text.strip()}"
    if not within(30, lambda: not any(host.images() for host in fleet.hosts.values())):
        return "a host keeps the deleted guest's memory"
    if wake and not within(30, lambda: not fleet.get("vms")["items"]):
        return f"the deleted guest is listed as {guests()}"
    if not within(30, lambda: not listed("jobs?active=true")):
        return f"the move's job is {fleet.get('jobs/' + job)}"


main(check)
