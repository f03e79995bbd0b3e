"""After a restore, `ferry vm delete` said that a guest was deleted while it ran on, if the host that it had left was now in another cell.

A deletion that is asked for after a restore binds like any other.

Scene: a backup is taken. A host is evacuated, and given to another cell. The backup is restored while the guest's present host is silent.
The guest is deleted, and that host returns. With `control` the first host stays in its cell.
With `mirror` it is the guest's present host that is given to another cell.

Cause: take_guests (controller/cells/arrivals.cc) gives the new cell the backup's record, and that cell's resync covers only its own hosts.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    name = "r0h1" if "mirror" in sys.argv else "r0h0"
    member, host = fleet.controllers["c0"], fleet.hosts[name]
    fleet.boot("db", "r0h0")
    uid = fleet.get("vms/db")["uid"]
    member.ask_store("backup", str(BACKUP)).check_returncode()
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    assert fleet.ferry(f"job watch {job} --timeout 30").returncode == 0
    if not CONTROL:
        hosts = credentials.HOSTS_FILE
        hosts.write_text(hosts.read_text().replace(f"{name} r0 cell0", f"{name} r0 cell1"))
        reload_controllers(fleet)
        host.flags["cell"] = "cell1"
        host.restart()
        until(
            lambda: fleet.call("GET", f"/v1/hosts/{name}")[1].get("cell") == "cell1", "its move", 60
        )
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)

    back = fleet.hosts["r0h1"].crash()
    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    member.boot()
    until(lambda: fleet.call("GET", f"/v1/jobs/{job}")[0] == 404, "the restored store", 60)
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the emptied host", 60)
    shown_as = lambda: fleet.call("GET", f"/v1/vms/{uid}")[1].get("state")
    within(10, lambda: shown_as() == "presumed_lost")
    shown = fleet.call("GET", f"/v1/vms/{uid}")[1]
    deletion = fleet.ferry(f"vm delete {uid} --yes --timeout 8")
    back()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if deletion.returncode == 0 and not within(60, lambda: not fleet.processes_on("r0h1")):
        return (
            f"it was {shown.get('state')} ({shown.get('reason')}), and ferry said {deletion.text.strip()!r}; "
            f"it is now {state_of(fleet, uid)}"
        )
    # Both cells may list it for a while, and a deletion is refused meanwhile.
    is_gone = lambda: not fleet.processes_on("r0h1")
    if not within(120, lambda: is_gone() or fleet.call("DELETE", f"/v1/vms/{uid}") and is_gone()):
        return f"it can't be deleted once its host is back, and is {state_of(fleet, uid)}"


main(check)
