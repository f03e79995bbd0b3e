"""A guest that has arrived whole is refused by its destination's next agent, though its source is dead. It is lost.

Breaks Q2, P155 and P10. Its new process pauses for a few seconds, its source loses power, and its destination's agent
restarts. That agent is refused pidfd_getfd, as where Yama forbids it to trace. A filter stands in for Yama, as in B7's case.

    (default)  the source loses power
    process    only its old process is killed. Both images are then erased

`control` leaves the restart out, and `free` the filter. The guest then starts when its pause ends.
Cause: Inbound::on_attached refuses any prepared guest without a userfaultfd, even one that has arrived whole.
"""

import contextlib
import ctypes
import os
import signal
import sys

from admitted_rig import CONTROL, HeldFleet, crash_agent, pid_of, runs_on, state_of
from fleet import main, until, within


def forbid_taking_descriptors():
    """For every process that this thread starts from now on."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, refuse, pidfd_getfd = 0x7FFF0000, 0x50001, 438
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    assert seccomp.seccomp_rule_add(rules, refuse, pidfd_getfd, 0) == 0
    assert seccomp.seccomp_load(rules) == 0


def check():
    fleet = HeldFleet(["handover"], racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="zipf", accesses_per_s=100)
    fleet.move("vm", "r0h1", mode="hybrid", whole_handover_ms=5000)
    source, destination = fleet.hosts.values()
    old, new = (pid_of(fleet, host, "vm") for host in fleet.hosts)
    os.kill(new, signal.SIGSTOP)
    fleet.release()
    moves = lambda: (destination.ask() or {}).get("migrations", [])
    until(lambda: int(moves()[0]["pages_missing"]) == 0, "every page to arrive")
    os.kill(old, signal.SIGKILL) if "process" in sys.argv else source.power_off()
    if "free" not in sys.argv:
        forbid_taking_descriptors()
        for keeper in destination.keepers():
            os.kill(keeper, signal.SIGKILL)
    if not CONTROL:
        crash_agent(fleet, "r0h1")
    within(4, lambda: fleet.feed.find("orphaned") or fleet.feed.find("ended"))
    with contextlib.suppress(ProcessLookupError):
        os.kill(new, signal.SIGCONT)
    if within(15, lambda: fleet.processes_on("r0h1") and runs_on(fleet, "r0h1", "vm")):
        return None
    (move,) = fleet.get("migrations?vm=vm")["items"]
    images = len(source.images() + destination.images())
    return (
        f"a guest that had arrived whole never ran again: it is {state_of(fleet, 'vm')}, "
        f"{images} images are left, and its move is {move['state']} ({move.get('reason')})"
    )


main(check)
