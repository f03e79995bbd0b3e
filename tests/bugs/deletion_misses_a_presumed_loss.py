"""After a second restore, `ferry vm delete` exits with 0 for a guest that the backup has as presumed lost. It runs on, and comes back.

Scene: the store is restored while a host is cut off, and that host is declared dead. Its guest is presumed lost, and a backup is taken.
The host returns, and the guest moves to another rack. That backup is restored while that rack is silent, and the guest is deleted.

Breaks P27, P40 and P116. Cause: `is_old_loss` (judge_guests.cc) left out a record that is `vanished`, so its deletion was not `is_sought`.

With `control` the first backup is restored again.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r0h0")
    uid = fleet.get("vms/db")["uid"]
    is_heard = lambda host: fleet.call("GET", f"/v1/hosts/{host}")[1].get("reachable")
    back_up(fleet)
    plug_in = fleet.filters.unplug(["r0h0"])
    restore(fleet)
    fleet.controllers["c0"].restart()  # its leader could outlast so short a restore
    until(lambda: is_heard("r1h0") and not is_heard("r0h0"), "silence", 60)
    fleet.post("hosts/r0h0/declare-dead")
    assert within(30, lambda: state_of(fleet, uid) == "presumed_lost"), fleet.get(f"vms/{uid}")
    until(lambda: all(map(is_heard, ("r0h1", "r1h1"))), "the resync", 30)
    time.sleep(2)  # for the verdict to reach the store
    if not CONTROL:
        back_up(fleet)
    plug_in()
    until(lambda: state_of(fleet, uid) == "running", "the retraction", 30)
    fleet.post("hosts/r0h0/uncordon")
    assert fleet.ferry("migrate db --to r1h0 --timeout 60").returncode == 0
    until(lambda: not fleet.processes_on("r0h0"), "the source's copy to end", 30)

    cut = fleet.injector.inject(scenario.Fault(do="cut"), [("r1h0", "c0")])
    restore(fleet)
    until(lambda: is_heard("r0h0") and not is_heard("r1h0"), "the other hosts", 60)
    before = state_of(fleet, uid)
    deletion = fleet.ferry(f"vm delete {uid} --yes --timeout 15")
    assert deletion.returncode in (0, 5), deletion.text
    ran_on = deletion.returncode == 0 and runs_on(fleet, "r1h0", "db")
    cut.end()
    until(lambda: is_heard("r1h0"), "the host's return", 60)
    is_gone = within(15, lambda: not fleet.processes_on("r1h0") and state_of(fleet, uid) == 404)
    if ran_on or not is_gone:
        return (
            f"the guest was {before}, and `vm delete` exited with {deletion.returncode} though it ran: {ran_on}; "
            f"15 s after its host's return it is {state_of(fleet, uid)}"
        )


main(check)
