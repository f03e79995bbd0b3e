"""One host's key stops the power probe, or the command before each move, for every host.

A host's rack, and the job of a move that it invents, go unchecked into the environment of the operator's commands.
One over 128 KiB makes exec fail with E2BIG. The queue takes that for a passing shortage, and tries the same entry for
ever, with all others behind it. So a dead host is never found dead, and no guest is moved. The rack is stored, so the
next leader's queue blocks too. Shorter text, with any quotes and `$(...)` in it, reaches the command as FERRY_RACK.

Breaks: security.md:11; controller.md "The operator's commands"; promise 5 (the loss is not reported).
Cause: observer.cc:193, observer_moves.cc:11 (no check); host_command.cc:109 (retries any error, at the queue's head).
NAME_BYTES=10 is the control.
"""

from stolen_key import *

NAME = "x" * int(os.environ.get("NAME_BYTES", 200_000))


def check():
    fleet = Fleet(
        racks=1,
        hosts_per_rack=4,
        flags={"before-move-command": "true", "after-move-command": "true"},
    )
    fleet.start()
    fleet.boot("vm", "r0h0")
    fleet.boot("doomed", "r0h2")
    thief, faults = FalseHost.in_place_of(fleet, "r0h3"), []

    guest = false_guest("false")
    move = {
        "id": "lie",
        "vm": guest["spec"],
        "generation": 1,
        "job": NAME,
        "source": "r0h3",
        "source_incarnation": 7,
        "destination": "r0h1",
    }
    thief.claim_once(guests=[guest], migrations=[{"spec": move}])  # its next report ends the move
    time.sleep(2)
    if not moves(fleet, "vm", "r0h1", within_s=20):
        faults.append("no guest can be moved")

    thief.claims = {"rack": NAME}
    time.sleep(1)
    thief.close()
    revoke(fleet, "r0h3")
    fleet.controllers["c0"].restart()
    time.sleep(6)
    fleet.hosts["r0h2"].power_off()
    if not within(20, lambda: fleet.get("vms/doomed")["state"] == "lost"):
        faults.append(
            f"even a new leader calls a host that has had no power for 20 s {fleet.get('hosts/r0h2')['state']}"
        )
    if faults:
        return ", and ".join(faults)


main(check)
