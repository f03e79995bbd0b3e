"""After a restore, a running guest is also listed as presumed lost, with "no host has it", if the host that it has left is now in another cell.

Breaks P25, P29 and P36, a guest is listed once, where it runs; and P107, only a guest that no host has is presumed lost so. The runbook then says to delete it by its uid.

Scene: a backup is taken. A host is evacuated, and given to another cell, as controller.md says. The backup is restored, and the runbook followed.
The guest's present host reports a few seconds late. Without that it is a race.
With `control` the host stays in its cell.

Cause: take_guests (controller/cells/arrivals.cc) gives the new cell the backup's record of the guest, and each cell then judges that uid by its own hosts alone.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    member, host = fleet.controllers["c0"], fleet.hosts["r0h0"]
    fleet.boot("db", "r0h0")
    uid = fleet.get("vms/db")["uid"]
    member.ask_store("backup", str(BACKUP)).check_returncode()
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    assert fleet.ferry(f"job watch {job} --timeout 30").returncode == 0
    if not CONTROL:
        hosts = credentials.HOSTS_FILE
        hosts.write_text(hosts.read_text().replace("r0h0 r0 cell0", "r0h0 r0 cell1"))
        reload_controllers(fleet)
        host.flags["cell"] = "cell1"
        host.restart()
        until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[1].get("cell") == "cell1", "its move", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)

    back = fleet.hosts["r0h1"].crash()
    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    member.boot()
    until(lambda: fleet.call("GET", f"/v1/jobs/{job}")[0] == 404, "the restored store", 60)
    back()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    listed = lambda: [(vm["host"], vm["state"]) for vm in fleet.get("vms")["items"]]
    time.sleep(3)
    if within(40, lambda: listed() == [("r0h1", "running")]):
        return None
    member.restart()
    until(lambda: all_hosts_heard(fleet), "the next leaders", 60)
    time.sleep(2)
    shown, move = listed(), fleet.ferry(f"migrate {uid} --timeout 10")
    deletion = fleet.ferry(f"vm delete {uid} --yes --timeout 20")
    return (
        f"one uid is listed as {shown}, even after an election; moving it gives {move.text.strip()!r}; "
        f"deleting it gives {deletion.text.strip()!r}"
    )


main(check)
