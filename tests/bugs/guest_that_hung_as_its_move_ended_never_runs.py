"""A split guest hangs for a few seconds while its destination's agent restarts. Its move completes, and it then waits for ever for pages that are there.

It is shown as `running`, and its source's image is gone. No restart of the agent helps. That agent is refused pidfd_getfd, as where
Yama forbids it to trace. A filter stands in for Yama, as in restart_refuses_a_whole_guest_under_yama. A tracer stops the guest, since
a new agent would undo a SIGSTOP. Breaks P10, P11 and P32. With `control` there is no filter.

Cause: Guest::on_userfault releases the memory only in the phase kCompleted, but the host clears that phase as the move ends.
"""

import ctypes
import os
import signal

from admitted_rig import CONTROL, HeldFleet, crash_agent, pid_of, runs_on, state_of
from fleet import main, until, within

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17


def forbid_taking_descriptors():
    """For every process that this thread starts from now on."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, refuse, pidfd_getfd = 0x7FFF0000, 0x50001, 438
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    assert seccomp.seccomp_rule_add(rules, refuse, pidfd_getfd, 0) == 0
    assert seccomp.seccomp_load(rules) == 0


def trace(request, threads):
    for thread in threads:
        assert ctypes.CDLL(None).ptrace(request, int(thread), None, None) == 0


def check():
    fleet = HeldFleet(["half"], racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform", accesses_per_s=100)
    fleet.move("vm", "r0h1")
    until(lambda: any(r.host == "r0h1" and r.runs for r in fleet.lives_of("vm")), "it to run", 30)
    threads = os.listdir(f"/proc/{pid_of(fleet, 'r0h1', 'vm')}/task")
    trace(SEIZE, threads)
    trace(INTERRUPT, threads)
    if not CONTROL:
        forbid_taking_descriptors()
        for keeper in fleet.hosts["r0h1"].keepers():
            os.kill(keeper, signal.SIGKILL)
    crash_agent(fleet, "r0h1")
    fleet.release()
    within(8, lambda: fleet.get("migrations?vm=vm")["items"][0]["state"] == "completed")
    trace(DETACH, threads)
    until(lambda: state_of(fleet, "vm") == "running", "it to answer", 30)
    if (done := fleet.ferry("vm verify vm --timeout 15")).returncode == 0:
        return None
    crash_agent(fleet, "r0h1")
    if not within(10, lambda: runs_on(fleet, "r0h1", "vm")):
        return f"it is shown as {state_of(fleet, 'vm')}, and makes no step: {done.text.strip()}"


main(check)
