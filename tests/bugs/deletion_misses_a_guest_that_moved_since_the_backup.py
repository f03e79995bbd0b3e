"""After a restore, `ferry vm delete` exits with 0 for a guest that runs on, and the guest then comes back.

The guest has moved since the backup, and its new host is silent. The leader knows that it may be anywhere: it shows
it as `unknown`, and would not call it lost. Yet it calls it deleted as soon as the backup's host says that it lacks it.
The deletion is made after the restore, so the store that confirmed it is never lost.

    control  restores nothing: the command waits, and the guest is deleted when its host returns

Breaks P15, P27 and P40. Cause: the first row of decisions.cc asks for "nothing left" without "accounted for",
and `Judge::is_accounted_for` holds for every guest that is being deleted.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    uid = fleet.get("vms/vm")["uid"]
    back_up(fleet)
    assert fleet.ferry("migrate vm --to r1h0 --timeout 60").returncode == 0
    until(lambda: not fleet.processes_on("r0h0"), "the source's copy to end", 30)
    cut = fleet.injector.inject(scenario.Fault(do="cut"), [("r1h0", "c0")])
    fleet.controllers["c0"].restart() if CONTROL else restore(fleet)
    is_heard = lambda host: fleet.call("GET", f"/v1/hosts/{host}")[1].get("reachable")
    until(lambda: is_heard("r0h0") and not is_heard("r1h0"), "the other hosts", 60)
    until(lambda: state_of(fleet, uid) == "unknown", "the guest to be unknown", 30)
    deletion = fleet.ferry(f"vm delete {uid} --yes --timeout 15")
    assert deletion.returncode in (0, 5), deletion.text
    ran_on = deletion.returncode == 0 and runs_on(fleet, "r1h0", "vm")
    shown = state_of(fleet, uid)
    cut.end()
    until(lambda: is_heard("r1h0"), "the host's return", 60)
    is_gone = within(15, lambda: not fleet.processes_on("r1h0") and state_of(fleet, uid) == 404)
    if ran_on or not is_gone:
        return (
            f"`vm delete` exited with {deletion.returncode} and the guest was then {shown}, though it ran: {ran_on}; "
            f"15 s after its host's return it is {state_of(fleet, uid)}"
        )


main(check)
