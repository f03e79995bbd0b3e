"""After a restore, a guest that runs on a silent host is called `lost`, and its deletion succeeds, once the backup's move of it has been dropped.

Scene: a backup is from mid-move. The move completes, its source reboots, its destination is given to another cell, and the guest moves on there.
The backup is restored while the guest's host is cut off. With `deleted` the guest is deleted instead of moving on, and should be `presumed_lost`.
With `control` the backup is from before the move; with `no_reboot` the source stays up.

Breaks P30, P107, P116 and P130. Cause: drop_moves_that_nobody_has (stored_records.cc) clears the record's `store`. Judge::has_vanished takes that
for a record of 0.2, whose guest died if its host has rebooted.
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

    if "deleted" in sys.argv:
        until(lambda: fleet.ferry("vm delete db --yes").returncode == 0, "the deletion", 60)
    else:
        until(
            lambda: fleet.ferry("migrate db --to r1h0 --timeout 30").returncode == 0,
            "the next move",
            60,
        )
        until(lambda: not fleet.processes_on("r0h1"), "the source's copy to end", 30)
    if "no_reboot" not in sys.argv:
        assert not fleet.reboot("r0h0")
    if "deleted" not in sys.argv:
        fleet.fault("cut", ("r1h0", "c0"))

    member.stop_store()
    member.ask_store("recover", "--from", str(BACKUP)).check_returncode()
    until(lambda: fleet.call("GET", "/v1/hosts/r0h0")[0] is None, "the leaders to stop", 120)
    member.boot()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the source", 60)
    state = lambda: fleet.call("GET", "/v1/vms/db")[1].get("state")
    verdict = until(lambda: (now := state()) in ("lost", "presumed_lost") and now, "a verdict", 40)
    if "deleted" in sys.argv:
        return "the deleted guest is called lost" if verdict == "lost" else None
    reason = fleet.get("vms/db")["reason"]
    code = fleet.ferry("vm delete db --yes --timeout 5").returncode
    assert runs_on(fleet, "r1h0", "db")
    if verdict == "lost" or code == 0:
        return f"the guest runs on r1h0. It is called {verdict} ({reason}), and `vm delete` exits with {code}"


main(check)
