"""A patch starts after its roll was cancelled, if its controller froze as it was starting the command.

A stand-in for timeout(1) holds back the process that is to run the command. Its controller is frozen, and the next leader
confirms a cancellation. Then both go on. With `slow` nothing is frozen, and the same leader confirms the cancellation.

Breaks: docs/guides/runbook.md (cancel "ends the job"). Cause: the patch was confirmed before its process existed.
"""

from store_scenes import *

HELD, GO, ENDED, FLASHED = (sandbox.ROOT / name for name in ("held", "go", "ended", "flashed"))


def check():
    (tools := sandbox.ROOT / "tools").mkdir()
    (tools / "timeout").write_text(
        f"#!/bin/sh\necho $PPID >{HELD}.new; mv {HELD}.new {HELD}\n"
        f"until test -e {GO}; do sleep 0.05; done\n"
        f'{shutil.which("timeout")} "$@"; touch {ENDED}\n'
    )
    (tools / "timeout").chmod(0o755)
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    plane, first, _ = cell_of_agents(1, "--patch-command", f"touch {FLASHED} #")
    job = plane.client(first).insist("POST", "/v1/jobs", {"kind": "rolling", "hosts": ["h0"]})
    until(HELD.exists, "the patch's process", 60)
    (starter,) = (name for name, p in plane.processes.items() if p.pid == int(HELD.read_text()))
    api = plane.client(next(name for name in plane.addresses if name != starter))
    if "slow" not in sys.argv:
        plane.signal(starter, signal.SIGSTOP)
        leader = lambda: api.get("/v1/status")["cells"][0].get("leader", starter)
        until(lambda: leader() != starter, "the next leader", 60)
    api.insist("POST", f"/v1/jobs/{job['id']}/cancel")
    api.wait_for_job(job, "cancelled")
    GO.touch()
    plane.signal(starter, signal.SIGCONT)
    until(ENDED.exists, "that process to end", 60)
    if FLASHED.exists():
        return "the host was flashed after its roll had ended as cancelled"


main(check)
