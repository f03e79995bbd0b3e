"""A sparse guest is moved to a host that has room only for the pages that it has touched. It then touches more, and the kernel kills guests there.

Breaks P143, P10, and agent.md: "An agent neither takes nor creates a guest that its real memory can't hold, whatever `--memory-mib` says."

Scene: in an emulated machine, host b has a cgroup of 256 MiB, which is less than its `--memory-mib`, and a resident guest of 128 MiB. A guest of 192 MiB with no
`huge_pages` has touched few of its pages, and is moved there. With `control` it has `huge_pages`, and the move is refused.

Cause: the ledger (io/memory/ledger.cc) is promised only the pages that such a guest has at its handover.
"""

import os
import re
import sys
import time
from pathlib import Path

from emulated_host import Host, Vm, main

if "control" in sys.argv:
    os.environ["SCENE_CONTROL"] = "1"


def check():
    a, b = Host("a", 7001), Host("b", 7002)
    os.system(
        "mount -t cgroup2 none /sys/fs/cgroup; echo +memory >/sys/fs/cgroup/cgroup.subtree_control"
    )
    (group := Path("/sys/fs/cgroup/b")).mkdir()
    (group / "memory.max").write_text("256M")
    (group / "cgroup.procs").write_text(str(b.process.pid))
    resident = Vm(b, 128, accesses_per_s=50)
    is_whole = "SCENE_CONTROL" in os.environ
    vm = Vm(
        a,
        192,
        is_whole,
        zero_percent=98,
        pattern="sequential",
        write_percent=100,
        accesses_per_s=800,
    )
    try:
        vm.move(b, "POSTCOPY")
    except AssertionError as refusal:
        assert "NO_MEMORY" in str(refusal), refusal
        return None
    pids = {
        "the resident guest": resident.pid,
        "the moved guest": vm.pid,
        "the agent": b.process.pid,
    }
    is_dead = lambda pid: not os.path.exists(f"/proc/{pid}/exe")
    kills = lambda: int(re.search(r"oom_kill (\d+)", (group / "memory.events").read_text())[1])
    moved = time.monotonic()
    while not kills() and time.monotonic() < moved + 100:
        time.sleep(1)
    if kills():
        after = time.monotonic() - moved
        time.sleep(15)
        dead = ", ".join(name for name, pid in pids.items() if is_dead(pid))
        return f"the move completed, and {after:.0f} s later its host ran out of memory; the kernel killed {dead}"


main(check)
