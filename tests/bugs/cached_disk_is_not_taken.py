"""A running Linux VM writes and checks a disk through its host's cache. Ferry refuses it, though `virsh migrate` moves it.

Each host has a cache of its own, and the destination's is full of the disk's old contents. The argument is the cache mode.
With `nbd` the disk is served by qemu-nbd. With `slow` the first move must be given up before the VM stops, as a flush takes too long.
"""

import subprocess
import sys
from pathlib import Path
from typing import Optional

import cached_storage
from fleet import sandbox, until, within
from libvirt_rig import run
from stock_domains import LOCAL, StockRack

from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux import image
from tests.lab.linux.tenants import console_of

MODE = sys.argv[1]
ARRIVES_AS = {"writeback": "none", "default": "none", "writethrough": "directsync"}


def disk_xml(file: Path) -> str:
    kind, source = "file", f"<source file='{LOCAL / file.name}'/>"
    if "nbd" in sys.argv:
        socket = STORAGE / "nbd.sock"
        subprocess.Popen(["qemu-nbd", "-t", "-e", "4", "-f", "raw", "-k", socket, file])
        until(socket.exists, "the server", 60)
        host = f"<host transport='unix' socket='{socket}'/>"
        kind, source = "network", f"<source protocol='nbd'>{host}</source>"
    driver = f"<driver name='qemu' type='raw' cache='{MODE}'/>"
    return f"<disk type='{kind}'>{driver}{source}<target dev='vda'/></disk>"


def check() -> Optional[str]:
    (behind := sandbox.ROOT / "behind").mkdir()
    (file := behind / "disk").write_bytes(bytes(4 << 20))
    mounts = {h: cached_storage.mount(behind, sandbox.ROOT / f"of-{h}") for h in ("r0h0", "r0h1")}
    rack = StockRack(mounts=mounts, devices="disk:network")
    source, destination = rack.all
    seen_there = (mounts[destination.name] / file.name).read_bytes
    old = seen_there()
    xml = image.domain(image.build(), "db", 192, 1, loads=["disk"], devices=disk_xml(file))
    rack.start_domain(source, "db", xml)
    reports = lambda: console_of("db").count("ferry-lab: disk ")
    until(lambda: reports() >= 3, "the guest to use its disk", 300)
    assert seen_there() == old != file.read_bytes(), "the destination has no cache of its own"

    if (done := rack.ferry("enrol all")).returncode != 0:
        return f"it was not enrolled: {done.text!r}"
    rack.await_fit(f"evacuate {source.name}")
    if "slow" in sys.argv:
        (behind / "slow").touch()
    evacuation = rack.ferry(f"evacuate {source.name} --timeout 200", wait=False)
    if "slow" in sys.argv:
        ended = lambda: [one for one in rack.get("migrations")["items"] if one.get("ended_at")]
        first = until(ended, "the first move to end", 200)[0]
        if first["state"] != "aborted" or "cache" not in first["reason"] or first["stall_s"]:
            return f"with its cache unwritten, the move ended so: {first}"
        (behind / "slow").unlink()
    if evacuation.wait() != 0:
        return f"it did not move: {evacuation.stdout.read()!r}"
    before = reports()
    wrong = lambda: image.kernel_bugs(console_of("db"))
    if not within(120, lambda: wrong() or reports() >= before + 5) or wrong():
        return f"after its move its console ends: {console_of('db')[-300:]!r}"
    live, defined = (
        destination.libvirt.virsh("dumpxml", "db", *how) for how in ([], ["--inactive"])
    )
    assert f"cache='{ARRIVES_AS[MODE]}'" in live, live
    assert MODE == "default" or f"cache='{MODE}'" in defined, defined
    return None


run(check)
