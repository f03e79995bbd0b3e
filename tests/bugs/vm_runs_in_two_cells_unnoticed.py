"""Hosts of two cells each run a domain with the same UUID, and `ferry status` says that nothing needs attention.

A controller that restarts must not leave the alarm out, and the end of one copy must clear it.
Cause: status/twins.cc compares only the hosts of its own cell.
"""

from fleet import Fleet, sandbox, until, within
from libvirt_rig import domain_xml, run

UUID = "<uuid>11111111-2222-3333-4444-555555555555</uuid>"


def check():
    fleet = Fleet(racks=2, hosts_per_rack=1, racks_per_cell=1, real_vms=True)
    fleet.start()
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1, more=UUID))
    for name, host in fleet.hosts.items():
        assert host.libvirt.virsh("create", xml) == ""
        until(lambda: fleet.get(f"hosts/{name}").get("unknown_domains"), "its census", 60)
    is_alarm = lambda one: one["kind"] == "guest_runs_twice"
    is_raised = lambda status: any(map(is_alarm, status.get("concerns", [])))
    if not within(60, lambda: is_raised(fleet.get("status"))):
        return "db runs in two cells with one UUID, and no concern says so"
    events = lambda: [one for one in fleet.get("events")["items"] if "concern" in one]
    until(lambda: any(is_alarm(one["concern"]) for one in events()), "its event", 60)
    fleet.controllers["c0"].restart()

    def whole_status():
        status = fleet.get("status")
        return len(status["cells"]) == 2 and all(c["available"] for c in status["cells"]) and status

    if not is_raised(until(whole_status, "both cells to have leaders", 60)):
        return "a controller that has restarted leaves the alarm out"
    assert host.libvirt.virsh("destroy", "db") == ""
    if not within(60, lambda: not is_raised(fleet.get("status"))):
        return "the alarm outlasts the second copy"


run(check)
