"""After a restore, `ferry vm delete` exits with 0 for a guest that the backup has as lost. It runs on, and comes back.

Scene: a host that is only cut off is declared dead, and a backup is taken. The loss is retracted, and the guest moves to another rack.
The backup is restored while that rack is silent. The guest is rightly shown as presumed lost, and is deleted.

Breaks P15, P27, P40 and P116. Cause: `Judge::is_accounted_for` holds for every guest whose record says LOST, even a backup's,
so its deletion is not `is_sought`.

With `control` the backup is taken before the declaration.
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
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "silence", 30)
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: state_of(fleet, uid) == "lost", "the loss", 30)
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
