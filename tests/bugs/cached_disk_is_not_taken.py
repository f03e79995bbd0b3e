"""A running Linux VM writes and checks a disk through its host's cache. Ferry refuses it, though `virsh migrate` moves it.

Each host has a cache of its own. The source's has writes that the storage lacks, and the destination's is full of old data.
The first argument is the cache mode. With `nbd` the disk is served by qemu-nbd. With `back` the VM then returns to its first host.
With `slow` or `broken` so is a flush, and the first move must be given up before the VM stops.
"""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any, Optional

import cached_storage
from fleet import sandbox, until, within
from libvirt_rig import run
from stock_domains import LOCAL, StockRack

from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux import image
from tests.lab.linux.tenants import console_of

MODE = sys.argv[1]
ARRIVES_AS = {"writeback": "none", "default": "none", "writethrough": "directsync"}
REFUSALS = {"slow": "cache has yet to be written", "broken": "can't flush"}
BEHIND = sandbox.ROOT / "behind"
# The guest soon writes all of its disk anew, which hides a stale cache. It never writes the other.
DISK, UNUSED = BEHIND / "disk", BEHIND / "unused"


def disk_xml(file: Path, target: str) -> str:
    kind, source = "file", f"<source file='{LOCAL / file.name}'/>"
    if "nbd" in sys.argv and file == DISK:
        socket = STORAGE / "nbd.sock"
        subprocess.Popen(["qemu-nbd", "-t", "-e", "4", "-f", "raw", "-k", socket, file])
        until(socket.exists, "the server", 60)
        host = f"<host transport='unix' socket='{socket}'/>"
        kind, source = "network", f"<source protocol='nbd'>{host}</source>"
    driver = f"<driver name='qemu' type='raw' cache='{MODE}'/>"
    return f"<disk type='{kind}'>{driver}{source}<target dev='{target}'/></disk>"


def reports() -> int:
    return console_of("db").count("ferry-lab: disk ")


def move(rack: StockRack, source: Any, destination: Any, fault: str = "") -> Optional[str]:
    seen_there = lambda file: (destination.local / file.name).read_bytes()

    def fill_its_cache() -> bool:  # which the kernel may empty at any time
        old = [seen_there(file) for file in (DISK, UNUSED)]
        with UNUSED.open("r+b") as written_elsewhere:
            written_elsewhere.write(os.urandom(1 << 20))
        return seen_there(UNUSED) == old[1]

    rack.await_fit(f"evacuate {source.name}")
    until(fill_its_cache, "the destination to have a cache of its own", 60)
    if fault:
        (BEHIND / fault).touch()
    evacuation = rack.ferry(f"evacuate {source.name} --timeout 200", wait=False)
    if fault:
        ended = lambda: [one for one in rack.get("migrations")["items"] if one.get("ended_at")]
        first = min(until(ended, "the first move to end", 200), key=lambda one: one["ended_at"])
        if REFUSALS[fault] not in first.get("reason", "") or first["stall_s"]:
            return f"with its cache unwritten, the move ended so: {first}"
        (BEHIND / "slow").unlink(missing_ok=True)
    if evacuation.wait() != 0:
        return f"it did not move: {evacuation.stdout.read()!r}"
    if cached_storage.sign_of_unwritten(source.local.resolve(), DISK.name).exists():
        return f"it has left writes in the cache of {source.name}"
    before = reports()
    wrong = lambda: image.kernel_bugs(console_of("db"))
    if not within(120, lambda: wrong() or reports() >= before + 3) or wrong():
        return f"after its move its console ends: {console_of('db')[-300:]!r}"
    live, defined = (
        destination.libvirt.virsh("dumpxml", "db", *how) for how in ([], ["--inactive"])
    )
    assert live.count(f"cache='{ARRIVES_AS[MODE]}'") == 2, live
    assert MODE == "default" or defined.count(f"cache='{MODE}'") == 2, defined
    if not within(60, lambda: seen_there(UNUSED) == UNUSED.read_bytes()):
        return f"its next start on {destination.name} would read old data from that host's cache"
    return None


def check() -> Optional[str]:
    BEHIND.mkdir()
    for file in DISK, UNUSED:
        file.write_bytes(bytes(4 << 20))
    mounts = {h: cached_storage.mount(BEHIND, sandbox.ROOT / f"of-{h}") for h in ("r0h0", "r0h1")}
    rack = StockRack(mounts=mounts, devices="disk:network")
    first, second = rack.all
    disks = disk_xml(DISK, "vda") + disk_xml(UNUSED, "vdb")
    rack.start_domain(
        first, "db", image.domain(image.build(), "db", 192, 1, loads=["disk"], devices=disks)
    )
    until(lambda: reports() >= 2, "the guest to use its disk", 300)
    if "nbd" not in sys.argv and MODE != "writethrough":
        unwritten = cached_storage.sign_of_unwritten(mounts[first.name], DISK.name)
        until(unwritten.exists, "its host to keep its writes", 60)

    if (done := rack.ferry("enrol all")).returncode != 0:
        return f"it was not enrolled: {done.text!r}"
    fault = next((word for word in sys.argv if word in REFUSALS), "")
    if (wrong := move(rack, first, second, fault)) or "back" not in sys.argv:
        return wrong
    assert rack.ferry(f"host uncordon {first.name}").returncode == 0
    return move(rack, second, first)


run(check)
