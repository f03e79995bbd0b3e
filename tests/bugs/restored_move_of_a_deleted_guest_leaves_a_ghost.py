"""A backup is from mid-move. The move completes, its destination is given to another cell, the guest is deleted, and the backup is restored.

The destination should be listed once, the cancelled job should end, and the guest should be `presumed_lost` until it is deleted again.
With `control` the backup is from before the move.
Cause: drop_guests_found_in (stored_records.cc) dropped such a move only if another cell had its guest, and none has a deleted one.
"""

from admitted_rig import *
from stolen_key import reload_controllers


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

    until(lambda: fleet.ferry("vm delete db --yes").returncode == 0, "the deletion", 60)

    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[0] is None, "the leaders to stop", 120)
    member.boot()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the source", 60)
    until(lambda: fleet.call("POST", f"/v1/jobs/{job}/cancel")[0], "the cancellation", 120)

    def shown():
        hosts = [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h1"]
        return [(one["cell"], one["state"]) for one in hosts]

    view = lambda: fleet.call("GET", f"/v1/jobs/{job}")[1]
    is_over = lambda: CONTROL or view().get("ended_at")
    if not within(20, lambda: len(shown()) == 1 and is_over()):
        said = fleet.ferry("vm delete db --yes --timeout 10").text.strip()
        return f"r0h1 is listed as {shown()}, the job is {view()['state']}, and a deletion says {said!r}"
    state = lambda: fleet.get("vms/db")["state"]
    if not within(60, lambda: state() == "presumed_lost"):
        return f"the deleted guest is {state()}"
    until(lambda: fleet.ferry("vm delete db --yes").returncode == 0, "the second deletion", 60)


main(check)
