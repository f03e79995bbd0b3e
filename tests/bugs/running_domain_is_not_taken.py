"""Ferry refuses running domains that `virsh migrate` moves, so their host can't be emptied.

With `overcommitted` three domains have half as much memory again as their host, and must stay small as they move. With `namespace` one has a
`qemu:commandline`, which its hosts allow. With `names` they have names that no guest can have.
"""

import os
import sys
from typing import Any, Optional

from libvirt_rig import run
from stock_domains import StockRack

SCENE = sys.argv[1]
IMAGE_FD = 4
NAMES = {
    "overcommitted": ["idle-0", "idle-1", "idle-2"],
    "namespace": ["tuned"],
    "names": ["Finance DB (prod)", "R&D, lab", "namespace_" + "long-" * 17],
}
ARGUMENTS = "<qemu:arg value='-fw_cfg'/><qemu:arg value='name=opt/x,string=y'/>"


def mib_taken(host: Any, name: str) -> int:
    (pid,) = [pid for vm, _, pid in host.guests() if vm == name]
    return os.stat(f"/proc/{pid}/fd/{IMAGE_FD}").st_blocks >> 11


def check() -> Optional[str]:
    risks = "root-qemu,qemu-namespace" if SCENE == "namespace" else None
    rack = StockRack(risks=risks, hosts_per_rack=3, host_memory_mib=1024, overcommit=True)
    source = rack.all[0]
    names = NAMES[SCENE]
    more = f"<qemu:commandline>{ARGUMENTS}</qemu:commandline>" if risks else ""
    for name in names:
        rack.run_domain(source, name, mib=512 if SCENE == "overcommitted" else 32, more=more)
    if (done := rack.ferry("enrol all")).returncode != 0:
        return f"they were not all enrolled: {done.text!r}"
    rack.await_fit(f"evacuate {source.name}")
    if (done := rack.ferry(f"evacuate {source.name} --timeout 60")).returncode != 0:
        return f"their host was not emptied: {done.text!r}"
    for name in names:
        homes = [h.name for h in rack.all if h.libvirt.virsh("domstate", name) == "running"]
        if len(homes) != 1 or homes == [source.name]:
            return f"{name} runs on {homes}"
        if SCENE == "overcommitted" and (mib := mib_taken(rack.hosts[homes[0]], name)) > 128:
            return f"the idle {name} has grown to {mib} MiB by its move"
    return None


run(check)
