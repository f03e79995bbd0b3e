"""A backup that was taken in mid-move brings back that move's destination as a second, silent host, if it has since been given to another cell.

A host should be listed once, in its own cell, and a cancelled job should end. The guest is listed twice too.

Scene: a backup is taken while a move is prepared. The move completes, and later its destination is given to another cell. The backup is restored.
With `control` the backup is from before the move. With `resume` the job is resumed, and must not say that its guest was deleted.

Cause: guests_of (controller/cells/stored_records.cc) sets a move aside only with its guest's host, so Observer::add_migration makes its destination afresh.
"""

import sys

from admitted_rig import *
from stolen_key import reload_controllers

RESUME = "resume" in sys.argv


def check():
    fleet = HeldFleet(["prepare"], hosts_per_rack=3, racks_per_cell=1)
    fleet.start()
    member, host = fleet.controllers["c0"], fleet.hosts["r0h1"]
    back_up = lambda: member.ask_store("backup", str(BACKUP)).check_returncode()
    fleet.boot("db", "r0h0")
    if CONTROL:
        back_up()
    job = fleet.move("db", "r0h1")
    if not CONTROL:
        back_up()
    fleet.release()
    assert fleet.ferry(f"job watch {job} --timeout 120").returncode == 0
    hosts = credentials.HOSTS_FILE
    hosts.write_text(hosts.read_text().replace("r0h1 r0 cell0", "r0h1 r0 cell1"))
    reload_controllers(fleet)
    host.flags["cell"] = "cell1"
    host.restart()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h1")[1].get("cell") == "cell1", "its move", 60)

    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[0] is None, "the leaders to stop", 120)
    member.boot()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the source", 60)
    if not RESUME:
        until(lambda: fleet.call("POST", f"/v1/jobs/{job}/cancel")[0], "the cancellation", 120)

    def shown():
        hosts = [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h1"]
        guests = [(vm["host"], vm["state"]) for vm in fleet.get("vms")["items"]]
        return [(one["cell"], one["state"]) for one in hosts], guests

    view = lambda: fleet.get(f"jobs/{job}")
    if not within(20, lambda: shown() == ([("cell1", "in_service")], [("r0h1", "running")])):
        return f"r0h1 and its guest are listed as {shown()}; the job is {view()['state']}"
    if RESUME:
        fleet.post(f"jobs/{job}/resume")
    if not within(60, lambda: view().get("ended_at")):
        return f"the job is still {view()['state']}"
    if "was deleted" in view().get("reason", ""):
        return f"the guest runs, but its job says {view()['reason']!r}"


main(check)
