"""On Debian 12's kernel, Landlock lets a model guest that has got round its own filter do much harm all the same.

The guest here is a script with no filter of its own, which tries each thing and then becomes the real guest. On any
kernel, Landlock does not cover a file's mode, or another process's limits and priority.
"""

from emulated_host import *

GUEST = """#!/usr/bin/python3 -S
import fcntl, os, resource, signal, socket, sys
agent, (pipe, _) = os.getppid(), os.pipe()
attempts = {
    "signal its agent": lambda: os.kill(agent, 0),
    "signal it by a pidfd": lambda: signal.pidfd_send_signal(os.pidfd_open(agent), 0),
    "have SIGIO sent to it": lambda: fcntl.fcntl(pipe, fcntl.F_SETOWN, agent),
    "truncate its files": lambda: os.truncate("/run/a/host", os.stat("/run/a/host").st_size),
    "give it orders": lambda: socket.socket(socket.AF_UNIX).connect("/run/a/agent.sock"),
    "change its files' modes": lambda: os.chmod("/run/a/host", os.stat("/run/a/host").st_mode),
    "set its limits": lambda: resource.prlimit(agent, resource.RLIMIT_CORE, (0, 0)),
    "starve it": lambda: os.sched_setaffinity(agent, os.sched_getaffinity(agent)),
}
for what, attempt in attempts.items():
    try:
        attempt()
        print(what, file=open("/tmp/successes", "a"), flush=True)
    except PermissionError:
        pass
os.execv("/ferry/honest-guest", sys.argv)
"""


def check():
    (guest := Path("/ferry/ferry-guest")).rename("/ferry/honest-guest")
    guest.write_text(GUEST)
    guest.chmod(0o755)
    (successes := Path("/tmp/successes")).touch()
    a, b = Host("a", 7001), Host("b", 7002)
    vm = Vm(a, 2, pattern="uniform", accesses_per_s=20)
    if done := successes.read_text().splitlines():
        return f"on Linux {os.uname().release}, a guest with no filter could {', '.join(done)}"
    vm.move(b, "POSTCOPY")
    assert vm.verify()["ok"]


main(check)
