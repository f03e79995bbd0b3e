"""Two running domains are replicas, and an evacuation must not put them on one host.

    label  they get their group after their enrolment, and not with it
"""

import sys

from fleet import until
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import Rack, new_disk

from tests.lab.linux.domain import disk_xml, domain_xml


def check():
    a, b, c = (rack := Rack(hosts=3)).all
    rack.boot("other", c.name, 256)  # so that b has the most room
    for host, name in (a, "db-1"), (b, "db-2"):
        disk = disk_xml(new_disk(name, IN_ITS_KERNEL)).replace(
            "/><source", " cache='none'/><source"
        )
        xml = domain_xml(name, 32, 1, machine="pc", devices=disk)
        assert (
            host.libvirt.virsh("define", rack.file(xml)) == host.libvirt.virsh("start", name) == ""
        )
        until(lambda: rack.get(f"hosts/{host.name}").get("unknown_domains"), "the census", 60)
    commands = ["enrol all --anti-affinity db"]
    if "label" in sys.argv:
        commands = ["enrol all", "vm label db-1 anti_affinity=db", "vm label db-2 anti_affinity=db"]
    for command in commands:
        if (done := rack.ferry(command)).returncode:
            return f"a running domain can't be given a group: {done.text}"
    until(lambda: rack.ferry(f"evacuate {a.name} --dry-run").returncode == 0, "a plan", 60)
    assert (done := rack.ferry(f"evacuate {a.name} --timeout 120")).returncode == 0, done.text
    if rack.shown("db-1")[1] != c.name:
        return "both replicas are on one host"


run(check)
