"""A destination's agent restarts while its guest's process is hung. The move neither resumes nor gives up.

By default the hung process is the empty one that waits for the handover. The healthy guest, stopped on its
source, stays frozen for as long as that lasts. Killing the hung process then loses the guest.
`split`: the guest has started, and only the thread that answers its agent hangs. Its vCPU stays blocked.
`split yama`: the new agent is refused pidfd_getfd, as where Yama's ptrace_scope is 3. A filter stands in for Yama.
`control`: the same hang with no restart. The first form is refused after 5 s, and the second completes.

Admitted in promises.md (promise 4, "Limits"), which speaks only of a resume. Breaks promise 4, protocol.md
("It refuses ... if the guest takes 5 s"), and runbook.md ("A restart is always safe for the guests").
Cause: guest_memory.cc:84 adopts without an answer only for a source, though it has opened the control block.
"""

import ctypes
import signal

from admitted_rig import *

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def hang_one_thread(thread):
    libc = ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert libc.ptrace(request, thread, None, None) == 0, os.strerror(ctypes.get_errno())


def forbid_taking_descriptors():
    """For every process that this thread starts from now on."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, refuse, pidfd_getfd = 0x7FFF0000, 0x50001, 438
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    assert seccomp.seccomp_rule_add(rules, refuse, pidfd_getfd, 0) == 0
    assert seccomp.seccomp_load(rules) == 0


def check_split():
    fleet = HeldFleet(["half" if MODE == "postcopy" else "postcopy"])
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform")
    fleet.move("vm", "r1h0")
    fleet.feed.wait("started")
    until(lambda: runs_on(fleet, "r1h0", "vm"), "the guest to run", 60)
    time.sleep(1)  # for its answer to Run
    hang_one_thread(pid_of(fleet, "r1h0", "vm"))
    assert runs_on(fleet, "r1h0", "vm")
    if "yama" in sys.argv:
        forbid_taking_descriptors()
    if not CONTROL:
        crash_agent(fleet, "r1h0")
    fleet.release()
    if not within(30, lambda: fleet.feed.find("finished")):
        blocked = [
            round(time.time() - since) for since, _ in record_of(fleet, "r1h0", "vm").blocked
        ]
        return f"no page in 30 s on a perfect network; its vCPU has been blocked for {blocked} s; shown as {state_of(fleet, 'vm')}"
    if not within(30, lambda: runs_on(fleet, "r1h0", "vm")):
        return "every page has arrived, but its vCPU is still blocked"


def check_handover():
    fleet = HeldFleet(["handover"])
    fleet.start()
    fleet.boot("vm", "r0h0", 32)
    fleet.move("vm", "r1h0")
    os.kill(pid := pid_of(fleet, "r1h0", "vm"), signal.SIGSTOP)
    if not CONTROL:
        crash_agent(fleet, "r1h0")
    fleet.release()
    if within(30, lambda: runs_on(fleet, "r0h0", "vm") or fleet.feed.find("started")):
        return None
    shown = state_of(fleet, "vm")
    say(fleet.concerns())
    os.kill(pid, signal.SIGKILL)
    within(15, lambda: state_of(fleet, "vm") in ("lost", "running"))
    return f"a whole guest stayed stopped for 30 s, shown as {shown}; once the hung empty process was killed it was {state_of(fleet, 'vm')}"


main(check_split if "split" in sys.argv else check_handover)
