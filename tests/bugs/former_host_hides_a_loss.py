"""A guest's former host, whose key is stolen, has the guest shown as running after its true host has lost power.

The liar only has to claim the guest in its first report to a new leader. `control` makes no claim.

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
    start()
    until(lambda: all_hosts_heard(fleet), "a new leader", 60)
    time.sleep(2)
    fleet.hosts["r1h0"].power_off()
    if not within(20, lambda: state_of(fleet, "vm") == "lost"):
        vm = fleet.get("vms/vm")
        say(fleet.concerns())
        return (
            f"20 s after its host lost power, the guest is shown as {vm['state']} on {vm['host']}"
        )


main(check)
