"""An agent's gauge `safe_to_reboot` is 1 while its roll's commands run, though the roll then opens the host with no reboot.

Breaks P43, for whoever reboots on that gauge. Scene: the gauge is read during the patch command, during the health command, and after an evacuation.

Cause: the agent knew nothing of rolls (agent/counters.cc).
"""

import re

from admitted_rig import *
from tests.lab.plan.topology import METRICS_PORT


def gauge(host):
    link = http.client.HTTPConnection(host.place.address, METRICS_PORT, timeout=30)
    link.request("GET", "/metrics")
    text = link.getresponse().read().decode()
    return float(re.search(r"(?m)^\w+_safe_to_reboot (\S+)", text)[1])


def check():
    root = sandbox.ROOT
    wait = lambda kind: shell_script(
        kind, f"touch {root}/{kind}-began; until [ -e {root}/{kind}-done ]; do sleep 0.1; done"
    )
    fleet = Fleet(racks=1, flags={"patch-command": wait("patch"), "health-command": wait("health")})
    fleet.start()
    host = fleet.hosts["r0h0"]
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=0)["id"]
    wrong = []
    for kind in "patch", "health":
        until((root / f"{kind}-began").exists, f"the {kind} command", 60)
        if gauge(host):
            wrong.append(kind)
        (root / f"{kind}-done").touch()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the roll", 60)
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"])
    until(lambda: gauge(host), "the gauge of an evacuated host", 60)
    if wrong:
        return f"the gauge called r0h0 safe during these commands: {wrong}"


main(check)
