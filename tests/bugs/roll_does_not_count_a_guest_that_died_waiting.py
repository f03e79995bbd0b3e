"""A guest dies on an unpatched host while it waits for a roll. The roll counts no loss, and completes.

Breaks P60 and openapi.yaml: a job's `vms.lost` counts the guests that were lost "while they waited for it". P69 and rolls.md say the opposite.
With `control` the job is an evacuation, which does count it.

Cause: a roll counts a loss only if it has tried to move that guest, or its host has the patch.
"""

import time

from admitted_rig import CONTROL, state_of
from fleet import Fleet, main, shell_script, until

from tests.lab import sandbox


def check():
    go = sandbox.ROOT / "go"
    wait = shell_script("wait", f"touch {go}.$1; until test -e {go}; do sleep 0.1; done")
    fleet = Fleet(
        racks=1, hosts_per_rack=4, flags={"patch-command": "true", "before-move-command": wait}
    )
    fleet.start()
    hosts = ["r0h0", "r0h1", "r0h2"]
    for host in hosts:
        fleet.boot(f"on-{host}", host)
    kind = {"kind": "evacuate"} if CONTROL else {"kind": "rolling", "soak_s": 1}
    job = fleet.post("jobs", hosts=hosts, max_in_flight=1, **kind)["id"]
    until(lambda: list(sandbox.ROOT.glob("go.*")), "the first move", 60)
    time.sleep(1)
    fleet.get(f"jobs/{job}")["vms"]
    touched = {move["source"] for move in fleet.get("migrations")["items"]}
    victim = ([host for host in hosts if host not in touched] or hosts)[-1]
    fleet.hosts[victim].kill_guest(f"on-{victim}")
    until(lambda: state_of(fleet, f"on-{victim}") == "lost", "the loss", 60)
    go.touch()
    watch = fleet.ferry(f"job watch {job} --timeout 90")
    shown = fleet.get(f"jobs/{job}")
    if not shown["vms"].get("lost"):
        return f"on-{victim} died while it waited, but the job is {shown['state']} with {shown['vms']}, and its watch exits with {watch.returncode}"


main(check)
