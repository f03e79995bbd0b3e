"""An evacuation of two cells moves a guest, which then dies and is shown as lost while the job runs on in the other cell.

The job ends as `completed`, with nothing lost, and `ferry evacuate` exits with 0. Breaks P88 and P40.
In the form `sick` the guest hangs instead. In `refilled` the emptied host is uncordoned and gets a guest, and the job
completes without naming it (P58); in one cell, that uncordon is refused.
With `control` both racks are one cell.
"""

import os
import signal
import sys

from fleet import ENDED, Fleet, main, shell_script, until, within
from promise_scenes import CONTROL, events, moves

from tests.lab import sandbox

SICK = "sick" in sys.argv
GO = sandbox.ROOT / "go"


def check():
    wait = f"test $1 = first || until test -e {GO}; do sleep 0.1; done"
    fleet = Fleet(
        racks_per_cell=2 if CONTROL else 1,
        flags={"before-move-command": shell_script("before", wait)},
    )
    fleet.start()
    fleet.boot("first", "r0h0")
    fleet.boot("second", "r1h0")
    command = fleet.ferry("evacuate r0h0 r1h0 --timeout 120", wait=False)
    (move,) = until(lambda: moves(fleet, "vm=first&state=completed"), "the first move", 60)
    job = lambda: fleet.get("jobs/" + move["job"])
    until(lambda: job()["hosts"]["done"] == 1, "the first host to be empty", 30)
    if "refilled" in sys.argv:
        within(3, lambda: any(event.get("state") == "part_completed" for event in events(fleet)))
        fleet.ferry("host uncordon r0h0")
        within(3, lambda: fleet.ferry("vm create new --memory 16 --host r0h0").returncode == 0)
        GO.touch()
        command.communicate()
        if command.returncode == 0 and fleet.processes_on("r0h0") and not job().get("reason"):
            return "`ferry evacuate` exited with 0 and named no host, while r0h0 had a guest"
        return None
    pid = next(p for name, _, p in fleet.hosts[move["destination"]].guests() if name == "first")
    os.kill(pid, signal.SIGSTOP if SICK else signal.SIGKILL)
    state = "unresponsive" if SICK else "lost"
    until(lambda: fleet.get("vms/first")["state"] == state, state, 30)
    assert job()["state"] == "running"
    GO.touch()
    command.communicate()
    assert job()["state"] in ENDED
    if command.returncode == 0 or job()["vms"]["sick" if SICK else "lost"] != 1:
        return (
            f"a guest that the job had moved was {state} while it ran, but it ended as {job()['state']} with "
            f"{job()['vms']['lost']} lost and {job()['vms']['sick']} sick, and `ferry evacuate` exited with {command.returncode}"
        )


main(check)
