"""A split guest without huge_pages takes up to twice its size on its destination, and the kernel kills a guest for it.

The guest has touched every page on its source, so it takes nothing new, and most of its pages are zeros. The
destination reserves its whole size as spare pages. Each fault on a page of zeros then takes a further page, and frees
no spare one. The destination's agent is in a cgroup, inside an emulated machine, which holds both guests with about
100 MiB to spare. `control` moves a guest with no pages of zeros.
It takes one to two minutes, and longer on a busy machine. arriving_guest_takes_its_memory_twice.py is the quick test.
"""

import os
import sys
import time
from pathlib import Path

if "control" in sys.argv:
    os.environ["SCENE_CONTROL"] = "1"

from emulated_host import Host, Vm, main, until

MIB, RESIDENT_MIB, LIMIT_MIB = 192, 16, 308
ZERO_PERCENT = 0 if os.environ.get("SCENE_CONTROL") else 85


def mib_of(host, vm):
    images = host.folder.glob(f"small_images/{vm.name}.*/ferry-image")
    try:
        return sum(image.stat().st_blocks for image in images) / 2048
    except OSError:
        return 0


def check():
    group = Path("/sys/fs/cgroup/b")
    assert os.system("mount -t cgroup2 none /sys/fs/cgroup && mount -o remount,size=100% /run") == 0
    (group.parent / "cgroup.subtree_control").write_text("+memory")
    group.mkdir()
    (group / "memory.max").write_text(f"{LIMIT_MIB}M")
    kills = lambda: int(dict(map(str.split, (group / "memory.events").open()))["oom_kill"])
    a, b = Host("a", 7001), Host("b", 7002, memory_mib=MIB + RESIDENT_MIB)
    (group / "cgroup.procs").write_text(str(b.process.pid))
    Vm(b, RESIDENT_MIB, pattern="uniform", accesses_per_s=10)
    vm = Vm(
        a,
        MIB,
        False,
        pattern="sequential",
        zero_percent=ZERO_PERCENT,
        write_percent=0,
        accesses_per_s=20_000,
    )
    until(lambda: mib_of(a, vm) == MIB)

    spec = {"id": "m", "vm": vm.spec, "generation": 1, "mode": "POSTCOPY"}
    spec |= {"source": "a", "destination": "b", "source_address": a.address}
    spec |= {"bandwidth_mbit": 8 if ZERO_PERCENT else 0}
    for host in (a, b):
        host.ask(migrate=[{"spec": spec, "ticket": "MDEyMzQ1Njc4OWFiY2RlZg=="}])
    peak, deadline = 0, time.monotonic() + 600
    while not kills() and not a.ask()["outcomes"]:
        assert time.monotonic() < deadline, "the move did not end"
        peak = max(peak, mib_of(b, vm))
        time.sleep(0.2)
    time.sleep(2)
    print(
        f"the image of {MIB} MiB took up to {peak:.0f} MiB;",
        [(o["result"], o["reason"]) for o in a.ask()["outcomes"]],
    )
    if kills():
        killed = (
            os.popen("dmesg | grep -o 'Killed process [0-9]* ([a-z-]*)' | cut -d' ' -f4")
            .read()
            .split()
        )
        return f"a guest of {MIB} MiB took {peak:.0f} MiB as it arrived, and the kernel killed {' '.join(killed)}"
    if peak > b.memory_mib:
        return f"a guest of {MIB} MiB took {peak:.0f} MiB as it arrived, on a host that may give {b.memory_mib}"
    return None


main(check)
