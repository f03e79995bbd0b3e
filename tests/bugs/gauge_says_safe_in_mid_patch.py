"""The agent's gauge `safe_to_reboot` is 1 while the host's patch command still runs, though the API says no. The status and the filter by state call it safe too.

Scene: a roll is cancelled in mid-patch, and the host is evacuated. With `restore` the store is restored instead.

Cause: only the API's views of hosts heeded the patch locks. The orders that set the gauge did not, nor the state that is counted and filtered by.
"""

import re

from fleet import *
from tests.lab.plan.topology import METRICS_PORT


def gauge(host):
    link = http.client.HTTPConnection(host.place.address, METRICS_PORT, timeout=30)
    link.request("GET", "/metrics")
    return float(re.search(r"(?m)^\w+_safe_to_reboot (\S+)", link.getresponse().read().decode())[1])


def check():
    running = sandbox.ROOT / "running"
    command = shell_script("patch", f"touch {running}; while [ -e {running} ]; do sleep 0.1; done")
    fleet = Fleet(racks=1, flags={"patch-command": command})
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    assert member.ask_store("backup", backup).returncode == 0
    roll = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until(running.exists, "the patch", 30)
    if "restore" in sys.argv:
        member.stop_store()
        assert member.ask_store("recover", "--from", backup).returncode == 0
        member.boot()
        until(lambda: fleet.call("GET", f"/v1/jobs/{roll}")[0] == 404, "the restored store", 60)
    else:
        fleet.post(f"jobs/{roll}/cancel")
        until(lambda: fleet.get(f"jobs/{roll}")["state"] == "cancelled", "the roll's end", 30)
        fleet.ferry("evacuate r0h0 --timeout 5")
    is_empty = lambda host: host["state"] == "patching" or host.get("safe_to_reboot")
    until(lambda: is_empty(fleet.get("hosts/r0h0")), "the empty host", 60)

    def signs():
        return {
            "the gauge": gauge(fleet.hosts["r0h0"]),
            "the status": fleet.get("status")["hosts"].get("safe_to_reboot"),
            "the filter": fleet.get("hosts?state=safe_to_reboot")["items"],
        }

    if within(4, lambda: any(signs().values())):
        wrong = ", ".join(name for name, says_safe in signs().items() if says_safe)
        return f"while its patch command runs, it is safe by: {wrong}"
    if [host["id"] for host in fleet.get("hosts?state=patching")["items"]] != ["r0h0"]:
        return "it is not listed among the hosts that are being patched"
    running.unlink()
    if "restore" not in sys.argv and not within(60, lambda: all(signs().values())):
        return f"its patch command has ended, and the evacuated host is not safe: {signs()}"


main(check)
