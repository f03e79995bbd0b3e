"""An agent's gauge `safe_to_reboot` goes to 1 if its roll is cancelled while the patch command runs, though the API says no.

Whoever reboots on that gauge does so in the middle of a flash. With `failed` the command fails instead, and may have left firmware that doesn't boot.
Cause: the leader's orders kept the gauge at 0 only while a roll might open the host.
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
    began, done = sandbox.ROOT / "began", sandbox.ROOT / "done"
    patch = shell_script("patch", f"touch {began}; until [ -e {done} ]; do sleep 0.1; done; false")
    fleet = Fleet(racks=1, flags={"patch-command": patch})
    fleet.start()
    host = fleet.hosts["r0h0"]
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=0)["id"]
    until(began.exists, "the patch command", 60)
    if "failed" in sys.argv:
        done.touch()
        until(lambda: fleet.get(f"jobs/{job}").get("failures"), "the host to fail", 60)
    else:
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the roll to end", 60)
    if within(3, lambda: gauge(host)):
        return f"the gauge is 1, and the API says {fleet.get('hosts/r0h0')['safe_to_reboot']}"
    assert not fleet.get("hosts/r0h0")["safe_to_reboot"]


main(check)
