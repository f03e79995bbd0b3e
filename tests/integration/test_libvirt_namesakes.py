"""A VM that is created or arrives takes nothing from another domain of that host."""

import pytest

from tests.integration.rigs.real_vms import LinuxAgents, with_linux
from tests.lab.linux.domain import domain_xml

UEFI = (
    "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>"
    "<nvram template='/usr/share/OVMF/OVMF_VARS.fd'/>"
)


@pytest.mark.parametrize("is_renamed", [False, True])
@with_linux
def test_a_creation_and_an_arrival_are_refused(is_renamed):
    bed = LinuxAgents()
    xml = domain_xml("web", 128, 1, UEFI)
    bed.virsh_shows(vm := bed.create("web", xml, 128, 1))
    other = vm.virsh("dumpxml", "--inactive").replace(f"<uuid>{vm.virsh('domuuid')}</uuid>", "")
    (file := bed.make_disk("other.xml", 0)).write_text(other)
    for host in bed.b, bed.c:
        assert host.libvirt.virsh("define", file) == ""
        assert not is_renamed or "error" not in host.libvirt.virsh("domrename", "web", "old")
    reason = "UEFI variables of this host's domain 'old'" if is_renamed else "another domain"
    bed.move(vm).aborts(reason)
    assert reason in bed.create("web", xml, 128, 1, on=bed.c)
    for host in bed.b, bed.c:
        assert host.libvirt.domains() == {"old" if is_renamed else "web": "shut off"}
