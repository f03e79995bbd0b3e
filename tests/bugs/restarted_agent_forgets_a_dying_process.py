"""An agent kills its last guest's old process, and restarts before that has ended. The host is called safe to reboot meanwhile.

A tracer holds its last thread at the start of its exit, as a slow disk might.

Breaks P58. Cause: only the agent's memory listed the processes that it had killed.
"""

import ctypes

import os

from admitted_rig import crash_agent, pid_of
from fleet import Fleet, Path, main, until, within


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
    thread = min({int(each) for each in os.listdir(f"/proc/{pid}/task")} - {pid})
    ptrace(PTRACE_SEIZE, thread, PTRACE_O_TRACEEXIT)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    while (status := os.waitpid(thread, 0)[1]) >> 16 != PTRACE_EVENT_EXIT:
        ptrace(PTRACE_CONT, thread, os.WSTOPSIG(status))
    guests = fleet.hosts["r0h0"].run_dir / "guests"
    until(lambda: not any(guests.iterdir()), "the agent to forget its guest", 20)
    until(lambda: not Path(f"/proc/{pid}/cmdline").read_text(), "its first thread to end", 20)
    crash_agent(fleet, "r0h0")

    is_completed = lambda: fleet.get(f"jobs/{job}")["state"] == "completed"
    is_early = within(8, lambda: fleet.get("hosts/r0h0")["safe_to_reboot"] or is_completed())
    assert Path(f"/proc/{pid}/task/{thread}/cmdline").read_text()
    ptrace(PTRACE_CONT, thread)
    os.waitpid(thread, 0)
    if is_early:
        return "r0h0 was called empty while its guest's old process had yet to end"
    until(is_completed, "the evacuation's end", 60)


main(check)
