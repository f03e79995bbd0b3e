"""Ferry refuses running domains that `virsh migrate` moves, so their host can't be emptied.

With `overcommitted` three domains have half as much memory again as their host.
"""

import sys
from typing import Optional

from libvirt_rig import run
from stock_domains import StockRack

SCENE = sys.argv[1]


def check() -> Optional[str]:
    rack = StockRack(hosts_per_rack=3, host_memory_mib=1024, overcommit=True)
    source = rack.all[0]
    names = [f"idle-{number}" for number in range(3)]
    for name in names:
        rack.run_domain(source, name, mib=512)
    if (done := rack.ferry("enrol all")).returncode != 0:
        return f"they were not all enrolled: {done.text!r}"
    rack.await_fit(f"evacuate {source.name}")
    if (done := rack.ferry(f"evacuate {source.name} --timeout 60")).returncode != 0:
        return f"their host was not emptied: {done.text!r}"
    for name in names:
        homes = [h.name for h in rack.all if h.libvirt.virsh("domstate", name) == "running"]
        if len(homes) != 1 or homes == [source.name]:
            return f"{name} runs on {homes}"
    return None


run(check)
