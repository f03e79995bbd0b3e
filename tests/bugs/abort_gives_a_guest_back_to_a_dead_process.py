"""The leader aborts a move whose source has committed and lost its process. The guest is lost, and its whole image is erased.

Breaks P92 and protocol.md ("the move goes on even if the source's guest process hangs or dies, or its agent restarts").
The source's agent and the guest's old process are killed just after the commit, before the leader has heard of it.
`control` lets the leader hear the commit first. The guest then starts on its destination once the agent is back.

Cause: Destination::on_verdict refuses for good on ABORT, though its source may have committed and have no process.
"""

import os
import signal

from admitted_rig import CONTROL, HeldFleet, pid_of, runs_on, state_of
from fleet import main, until, within


def check():
    fleet = HeldFleet(["handover"], racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="zipf", accesses_per_s=100)
    source, destination = fleet.hosts.values()
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]
    # The pause only keeps the commit back until the leader has let the move go.
    os.kill(old := pid_of(fleet, "r0h0", "vm"), signal.SIGSTOP)
    fleet.post("jobs", kind="migrate", vm="vm", destination="r0h1", mode="postcopy")
    until(lambda: any(side["released"] for side in source.ask()["migrations"]), "its release", 60)
    cut = None if CONTROL else fleet.fault("cut", ("r0h0", "c0"))
    os.kill(old, signal.SIGCONT)
    fleet.feed.wait("committed")
    if CONTROL:
        until(lambda: move()["state"] == "handover", "the leader to hear", 60)
    start = source.crash()
    os.kill(old, signal.SIGKILL)
    fleet.release()
    if cut:
        cut.end()
    within(8, lambda: destination.ask()["migrations"][0]["state"] == "REFUSING")
    start()
    if within(15, lambda: fleet.processes_on("r0h1") and runs_on(fleet, "r0h1", "vm")):
        return None
    images = len(source.images() + destination.images())
    return (
        f"a guest whose image and state had outlived its process is {state_of(fleet, 'vm')}: "
        f"{images} images are left, and its move is {move()['state']} ({move().get('reason')})"
    )


main(check)
