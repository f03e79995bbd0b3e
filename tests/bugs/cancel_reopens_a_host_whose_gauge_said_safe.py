"""A host is cut off from the controllers as its last guest leaves, and its gauge `safe_to_reboot` goes to 1.

Its evacuation is then cancelled. When the cut heals, the leader reopens the host by its last report, though the new one says safe.
Nobody uncordons it, yet it gets a guest, and the reboot kills that. Breaks P83, P44 and P56.
With `control` there is no cut, and the host stays closed.
"""

import http.client
import re

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, moves, must_ferry, write_rules

from tests.lab.plan import scenario
from tests.lab.plan.topology import METRICS_PORT


def says_safe(host):
    link = http.client.HTTPConnection(host.place.address, METRICS_PORT, timeout=30)
    link.request("GET", "/metrics")
    return re.search(r"(?m)^\w+_safe_to_reboot 1", link.getresponse().read().decode())


def check():
    rules = write_rules(policies=[{"name": "gold", "selector": "tier=gold", "notice_s": 3600}])
    fleet = Fleet(flags={"rules-file": rules})
    fleet.start()
    fleet.boot("old", "r0h0")
    fleet.boot("gold", "r0h1", more={"labels": ["tier=gold"]})  # it keeps the job running
    job = must_ferry(fleet, "evacuate r0 --mode postcopy --bandwidth-mbit 30 --detach").strip()
    until(lambda: moves(fleet, "state=postcopy"), "the handover", 30)
    if not CONTROL:
        cut = fleet.injector.inject(scenario.Fault(do="cut"), [("r0h0", "c0")])
    until(lambda: says_safe(fleet.hosts["r0h0"]), "the gauge", 40)
    must_ferry(fleet, f"job cancel {job}")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the job's end", 30)
    if not CONTROL:
        cut.end()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the host to be heard", 30)
    create = lambda: fleet.ferry("vm create new --memory 16 --host r0h0").returncode == 0
    if within(5, create) and (killed := fleet.reboot("r0h0")):
        return f"r0h0's gauge called it safe and nobody uncordoned it, yet it took {killed}, which its reboot killed"


main(check)
