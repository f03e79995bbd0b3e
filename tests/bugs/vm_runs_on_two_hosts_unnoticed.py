"""An orchestrator starts a VM on the host that Ferry has taken it from, and `ferry status` says that nothing needs attention.

The VM has no disk, so no lock keeps the second copy out, as on RBD. Before that, its move waits with a copy on each host.
Cause: nothing compared the UUIDs of the domains that the hosts run.
"""

import re

from libvirt_rig import domain_xml, run, until, within
from small_vms import Rack

KIND = "guest_runs_twice"
LONGER_THAN_THE_ALARM_TAKES_S = 7


def check():
    a, b = (rack := Rack(hold=["prepare"])).all
    go = []
    rack.hold_until(lambda: go)
    xml = re.sub("<uuid>.*?</uuid>", "", domain_xml("db", 32, 1))
    xml = xml.replace("</name>", f"</name><uuid>{'1' * 32}</uuid>", 1)
    rack.launch(xml, a)
    alarm = lambda: [one for one in rack.get("status").get("concerns", []) if one["kind"] == KIND]

    job = "jobs/" + rack.post("jobs", kind="migrate", vm="db")["id"]
    until(lambda: "db" in b.libvirt.domains(), "the waiting copy", 60)
    if within(LONGER_THAN_THE_ALARM_TAKES_S, alarm):
        return "a waiting copy is taken for a second run"
    go.append(True)
    until(lambda: rack.get(job)["state"] == "completed", "the move", 60)
    until(lambda: "db" not in a.libvirt.domains(), "the old copy to go", 60)
    if KIND in str(rack.get("events?kind=concern")):
        return "a move is taken for a second run"

    assert a.libvirt.virsh("create", rack.file(xml)) == ""
    if not (raised := within(30, alarm)):
        return "db runs on both hosts with one UUID, and nothing needs attention"
    assert (raised[0]["severity"], raised[0]["subjects"]) == ("critical", ["db"]), raised
    assert f"on {a.name} and on {b.name}" in raised[0]["detail"], raised
    assert a.libvirt.virsh("destroy", "db") == ""
    if not within(30, lambda: not alarm()):
        return "the alarm outlasts the second copy"
    assert rack.shown("db")[:2] == ("running", b.name)


run(check)
