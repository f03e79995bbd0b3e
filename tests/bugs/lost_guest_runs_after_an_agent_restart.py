"""A guest that was frozen and reported lost runs again when its agent restarts.

Admitted in promises.md (promise 5, "Limits") as "a few more accesses". It touches only pages that it holds, but
its owner has been told that it is dead, and may have started its replacement. `control` leaves the agent alone.

Breaks runbook.md ("It will not run again"), and the lab's own rule for promise 5 (reported lost "while it ran on").
Cause: guest_memory.cc:78 sends SIGCONT to any split guest that does not answer, even if its record says orphaned.
"""

import signal

from admitted_rig import *


def check():
    fleet = HeldFleet(["half" if MODE == "postcopy" else "postcopy"], power_probe=False)
    fleet.start()
    workload = {
        "pattern": "hotset",
        "hot_percent": 1,
        "hot_access_percent": 100,
        "accesses_per_s": 0,
    }
    fleet.boot("vm", "r0h0", 32, vcpus=4, **workload)
    fleet.move("vm", "r1h0")
    fleet.feed.wait("started")
    time.sleep(1)
    os.kill(pid_of(fleet, "r1h0", "vm"), signal.SIGSTOP)
    fleet.hosts["r0h0"].power_off()
    until(lambda: fleet.get("hosts/r0h0")["state"] == "unreachable", "the silence")
    assert fleet.ferry("host declare-dead r0h0 --yes").returncode == 0
    until(
        lambda: state_of(fleet, "vm") == "lost" and image_on(fleet, "r1h0") == "ORPHANED",
        "the loss",
        60,
    )
    before = steps_of(fleet, "r1h0", "vm")
    if not CONTROL:
        fleet.hosts["r1h0"].restart()
    time.sleep(4)
    if more := steps_of(fleet, "r1h0", "vm") - before:
        return f"a guest that is shown as {state_of(fleet, 'vm')} made {more} more accesses"


main(check)
