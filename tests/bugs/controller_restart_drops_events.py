"""A controller that is restarted in the ordinary way drops its last events: an audit entry, or the news of a loss.

An admin deletes a guest and is told that it is done; or the API says that a guest is lost. The controller then gets
SIGTERM, as in an upgrade (`crash`: SIGKILL). The deletion and the loss are stored, but their events never are, and no later
leader makes them again. So the audit trail lacks who deleted the guest, and no webhook tells of the loss.
`control` waits a second before the restart.

controller.md admits that "a crash can lose the last fraction of a second". Breaks "The audit trail has every job"
(tests/audit/README.md), and controller.md's delivery of webhooks at least once.
Cause: event_log.cc:49 queues events for a write of their own every 150 ms, and main.cc:164 exits without it.
"""

from admitted_rig import *

ROUNDS = 4


def restart(fleet):
    time.sleep(1 if CONTROL else 0)
    controller = fleet.controllers["c0"]
    controller.crash()() if "crash" in sys.argv else controller.restart()
    until(lambda: all_hosts_heard(fleet), "a leader", 60)
    time.sleep(2)


def check():
    fleet = Fleet()
    fleet.start()
    no_audit = no_loss = 0
    for number in range(ROUNDS):
        deleted, killed = f"deleted{number}", f"killed{number}"
        for name in (deleted, killed):
            fleet.boot(name, "r0h0", 8)
        uid = fleet.get(f"vms/{deleted}")["uid"]
        fleet.must("DELETE", f"/v1/vms/{uid}")
        restart(fleet)
        if deleted not in fleet.processes_on("r0h0"):
            no_audit += not any(
                f"DELETE /v1/vms/{uid}" in event["message"] for event in events(fleet, "kind=audit")
            )

        fleet.hosts["r0h0"].kill_guest(killed)
        system.wait_until(lambda: state_of(fleet, killed) == "lost", "the loss", 30, 0.002)
        restart(fleet)
        assert state_of(fleet, killed) == "lost"
        no_loss += not any(
            event.get("vm") == killed for event in events(fleet, "kind=vm&state=lost")
        )
    if no_audit or no_loss:
        return f"of {ROUNDS} guests deleted, {no_audit} have no audit entry; of {ROUNDS} guests lost, {no_loss} have no event"


main(check)
