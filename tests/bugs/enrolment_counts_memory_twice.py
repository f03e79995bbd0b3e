"""`ferry enrol all` refuses domains with "has no room" on a host that they fill to three quarters.

With `control` the host has room for every domain twice.
"""

from enrolled_rig import CONTROL, real_fleet
from fleet import until
from libvirt_rig import run

from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux.domain import domain_xml


def check():
    fleet = real_fleet(memory_mib=1024 if CONTROL else 512)
    for number in range(6):
        (path := STORAGE / "plain.xml").write_text(domain_xml(f"web{number}", 64, 1))
        assert fleet.a.libvirt.virsh("create", path) == ""
    until(lambda: len(fleet.host("r0h0").get("unknown_domains", [])) == 6, "the census", 60)
    done = fleet.ferry("enrol all")
    if refused := done.stdout.count("no room"):
        return f"{refused} of 6 running domains of 64 MiB have no room on their own host of 512 MiB"
    assert done.returncode == 0, done.stdout


run(check)
