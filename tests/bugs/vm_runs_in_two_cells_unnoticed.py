"""Hosts of two cells each run a domain with the same UUID, and `ferry status` says that nothing needs attention.

Cause: status/twins.cc compares only the hosts of its own cell.
"""

from fleet import Fleet, sandbox, until, within
from libvirt_rig import domain_xml, run

UUID = "<uuid>11111111-2222-3333-4444-555555555555</uuid>"
TWICE_WHAT_THE_ALARM_TAKES_S = 10


def check():
    fleet = Fleet(racks=2, hosts_per_rack=1, racks_per_cell=1, real_vms=True)
    fleet.start()
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1, more=UUID))
    for name, host in fleet.hosts.items():
        assert host.libvirt.virsh("create", xml) == ""
        until(lambda: fleet.get(f"hosts/{name}").get("unknown_domains"), "its census", 60)
    kinds = lambda: [one["kind"] for one in fleet.get("status").get("concerns", [])]
    if not within(TWICE_WHAT_THE_ALARM_TAKES_S, lambda: "guest_runs_twice" in kinds()):
        return "db runs in two cells with one UUID, and no concern says so"


run(check)
