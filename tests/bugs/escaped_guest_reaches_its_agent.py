"""A guest that has got round its seccomp filter reads its host's key, and kills its agent by truncating its control block.

Every split guest on the host is then blocked until the next agent is up. The guest here is a script with no filter at
all, which tries each thing and then becomes the real guest. Before Linux 6.2 nothing can forbid the truncation, so the
test then does that itself, on each side of a move.

Breaks security.md (a guest can "harm itself, and make its own moves fail").
"""

from fleet import *
from tests.integration.rigs.agents import Agents

GUEST = """#!/usr/bin/python3
import os, sys
attempts = {
    "read the key": lambda: open(os.environ["HOST_KEY"]).read(),
    "write its control block": lambda: open("/proc/self/fd/6", "r+"),
    "read the agent's memory": lambda: open(f"/proc/{os.getppid()}/mem"),
    "read the host's state": lambda: open(os.environ["HOST_STATE"], "rb").read(),
}
for what, attempt in attempts.items():
    try:
        attempt()
        print(what, file=open(os.environ["SUCCESSES"], "a"), flush=True)
    except PermissionError:
        pass
os.execv(os.environ["HONEST_GUEST"], sys.argv)
"""


def check_confinement():
    bed = Agents(link_mbit=0, start=False)
    (guest := sandbox.ROOT / "guest").write_text(GUEST)
    guest.chmod(0o755)
    (successes := sandbox.ROOT / "successes").touch()
    os.environ |= {
        "HOST_KEY": f"{bed.a.flags['tls-dir']}/key.pem",
        "HOST_STATE": str(bed.a.run_dir / "host"),
        "SUCCESSES": str(successes),
        "HONEST_GUEST": system.program("ferry-guest"),
    }
    bed.a.flags["guest-program"] = guest
    bed.start_agents()
    bed.boot(8).runs_on(bed.a)
    if done := successes.read_text().splitlines():
        return f"a guest with no filter could {', and '.join(done)}"


def check_truncation():
    bed = Agents(hold=["half"], link_mbit=0)
    for count, host in enumerate((bed.a, bed.b), 1):
        move = bed.move(bed.boot(16), mode=MODE.upper())
        bed.reach("half", count)
        os.truncate(f"/proc/{move.vm.pid(host)}/fd/6", 0)
        is_over = lambda: (report := host.ask()) and not report["guests"] + report["migrations"]
        within(30, lambda: host.process.poll() or is_over())
        if status := host.process.poll():
            return f"a guest's truncated control block ended its agent with signal {-status}"
        assert is_over(), host.ask()
        if host is bed.a:
            move.outcome(bed.b)
    bed.release()
    bed.move(bed.boot(16), mode=MODE.upper()).completes()


main(check_truncation if "truncate" in sys.argv else check_confinement)
