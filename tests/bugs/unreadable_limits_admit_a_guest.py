"""An agent that can't read the machine's memory takes a guest for which it has none.

Breaks P143: "A host that lacks the real memory refuses".

Scene: /proc/meminfo says that 80 MiB are free, and a guest of 128 MiB is moved to the host. Each opening of that file fails with EMFILE.
With `spare` no call is made to fail: the agent is left 0 to 15 spare descriptors in turn, for 1.5 s at the start of a move and of a creation. With `control` there is no fault.

Cause: read_limits (io/memory/free_memory.cc) gives no limit if it can't read, and the ledger takes that for plenty.
"""

import os
import re
import resource
import subprocess
import sys
import time
from pathlib import Path

from admitted_rig import CONTROL, say
from fleet import ENDED, Fleet, main, until, within

from tests.lab import sandbox, system


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    fleet.boot("db", "r0h0", 128)
    short = re.sub(
        r"MemAvailable: +\d+", "MemAvailable:   81920", Path("/proc/meminfo").read_text()
    )
    (sandbox.ROOT / "meminfo").write_text(short)
    system.run("mount", "--bind", sandbox.ROOT / "meminfo", "/proc/meminfo")  # the sandbox's own
    pid = fleet.hosts["r0h1"].process.pid
    move = lambda: fleet.post("jobs", kind="migrate", vm="db", destination="r0h1")["id"]
    has_come = lambda: any(
        vm["host"] == "r0h1" and vm["state"] == "running" for vm in fleet.get("vms")["items"]
    )
    if "spare" in sys.argv:
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        for spare in range(16):
            for kind in ("move", "creation"):
                used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
                limit = [number for number in range(9999) if number not in used][spare]
                if not CONTROL:
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
                new = dict(
                    id=f"new{spare}", host="r0h1", memory_mib=128, vcpus=1, workload={"seed": 1}
                )
                job = move() if kind == "move" else fleet.call("POST", "/v1/vms", new)
                time.sleep(1.5)
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
                if within(1.5, has_come):
                    return f"with {spare} spare descriptors and 80 MiB free, r0h1 took a guest of 128 MiB by a {kind}"
                if kind == "move":
                    say(
                        spare,
                        [
                            m.get("reason", "")[:70]
                            for m in fleet.get(f"migrations?job={job}")["items"]
                        ][:2],
                    )
                    fleet.call("POST", f"/v1/jobs/{job}/cancel")
                    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 30)
                else:
                    say(spare, job[0], fleet.call("GET", f"/v1/vms/new{spare}")[1].get("reason"))
        return None
    if not CONTROL:
        fault = ["-P/proc/meminfo", "-e", "trace=openat", "-e", "inject=openat:error=EMFILE"]
        subprocess.Popen(["strace", "-qqf", "-o", "/dev/null", *fault, "-p", str(pid)])
        time.sleep(1)
    move()
    if within(10, has_come):
        return "r0h1 has 80 MiB free and could not read that, so it took a guest of 128 MiB"


main(check)
