"""An evacuation completes, and its host is called safe to reboot, while the last guest's old process is still there.

A killed process takes a while to end, and longer on a busy host. Here a tracer holds it at the start of its exit.

Breaks P58. Cause: the agent forgets a guest as soon as it has sent the signal (Host::destroy).
"""

import ctypes

from admitted_rig import *

PTRACE_CONT, PTRACE_SEIZE, PTRACE_O_TRACEEXIT, PTRACE_EVENT_EXIT = 7, 0x4206, 0x40, 6
libc = ctypes.CDLL(None, use_errno=True)


def ptrace(request, pid, data=0):
    if libc.ptrace(request, pid, None, ctypes.c_void_p(data)) != 0:
        raise OSError(ctypes.get_errno(), "ptrace")


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    pid = pid_of(fleet, "r0h0", "vm")
    ptrace(PTRACE_SEIZE, pid, PTRACE_O_TRACEEXIT)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    while (status := os.waitpid(pid, 0)[1]) >> 16 != PTRACE_EVENT_EXIT:
        ptrace(PTRACE_CONT, pid, os.WSTOPSIG(status))

    is_completed = lambda: fleet.get(f"jobs/{job}")["state"] == "completed"
    is_early = within(3, lambda: fleet.get("hosts/r0h0")["safe_to_reboot"] or is_completed())
    assert Path(f"/proc/{pid}/cmdline").read_text()
    ptrace(PTRACE_CONT, pid)
    os.waitpid(pid, 0)
    if is_early:
        return "r0h0 was called empty while its guest's old process had yet to end"
    until(is_completed, "the evacuation's end", 60)


main(check)
