"""A guest's former host, whose key is stolen, has the guest shown as running after its true host has lost power.

The liar only has to claim the guest in its first report to a new leader. `control` makes no claim.
With `unheard` the true host loses power before the new leader has heard it, so that nobody contradicts the liar.

Admitted in fleet.md ("What a liar can still do"). Breaks promise 5's report of a loss, and security.md
("protects guests ... against any one host"), whose table of what a host's key can do leaves this out.
Cause: observer_claims.cc (may_dispute, take_over) has no proof of who was given the guest.
"""

from admitted_rig import *
from tests.lab.fleet.liar import Liar


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    thief = fleet.hosts["r0h0"]
    report = thief.ask()
    job = fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0")["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the move")
    thief.crash()
    spec = {"vm": report["guests"][0]["spec"]["vm"], "name": "vm", "pages": 4096, "vcpus": 1}
    claims = [] if CONTROL else [{"guests": [{"spec": spec, "generation": 2, "state": "RUNNING"}]}]
    liar = Liar("r0h0", "r0", "cell0", int(report["incarnation"]))

    def lie():
        for _ in range(600):
            liar.report(fleet.controllers["c0"], lambda: claims, for_s=60)
            time.sleep(0.05)

    start = fleet.controllers["c0"].crash()
    in_background(lie)
    if "unheard" in sys.argv:
        fleet.hosts["r1h0"].power_off()
        start()
        until(lambda: liar.reports_heeded > 3, "the leader to hear the liar", 60)
        until(lambda: fleet.get("hosts/r1h0")["state"] == "dead", "the probe", 60)
        if not within(5, lambda: state_of(fleet, "vm") != "running"):
            return f"nobody contradicts the liar, and the dead guest is running on {fleet.get('vms/vm')['host']}"
    else:
        start()
        until(lambda: all_hosts_heard(fleet), "a new leader", 60)
        until(lambda: liar.reports_heeded > 3, "the leader to hear the liar", 60)
        fleet.hosts["r1h0"].power_off()
        until(lambda: fleet.get("hosts/r1h0")["state"] == "dead", "the probe", 60)

    # Which of two hosts lies is for an operator to say, so the loss follows the settlement.
    if not CONTROL:
        if within(5, lambda: state_of(fleet, "vm") != "conflict"):
            return f"after its host lost power, the disputed guest is {state_of(fleet, 'vm')}"
        if "contradict" not in fleet.concerns():
            return f"nobody is asked to look at the disputed guest: {fleet.concerns()}"
        fleet.post("vms/vm/settle", host="r1h0")
    if not within(20, lambda: state_of(fleet, "vm") == "lost" and events(fleet, "state=lost")):
        vm = fleet.get("vms/vm")
        return f"20 s after its host lost power, the guest is {vm['state']} on {vm['host']}"


main(check)
