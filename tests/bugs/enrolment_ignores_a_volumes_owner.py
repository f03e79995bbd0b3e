"""A running domain is enrolled although libvirt will give its disk to root once it has left, since that disk is named as a volume.

With `control` it is named as a file, and the enrolment is refused.
"""

import sys

from libvirt_rig import STORAGE, LinuxAgents, domain_xml, run
from tests.integration.test_real_vm_hosts import as_the_package_would, install
from tests.integration.test_running_domains import RUNNING_DOMAIN


def check():
    programs, flags = install(), {"r0h0": {"vm-devices": "disk:volume"}}
    bed = LinuxAgents(qemu_user=65534, hosts_per_rack=2, flags=flags)
    bed.a.libvirt.load_driver("storage")
    as_the_package_would(bed, programs)
    virsh, disk = bed.a.libvirt.virsh, bed.make_disk()
    assert virsh("pool-create-as", "vms", "dir", "--target", STORAGE) == ""
    kind, source = "volume", f"pool='vms' volume='{disk.name}'"
    if "control" in sys.argv:
        kind, source = "file", f"file='{disk}'"
    drive = f"<disk type='{kind}'><driver type='raw' cache='none'/><source {source}/><target dev='vda'/></disk>"
    (path := STORAGE / "web.xml").write_text(domain_xml("web", 32, 1, devices=drive))
    assert virsh("define", path) + virsh("start", "web") == ""
    if not isinstance(refusal := bed.create("web", RUNNING_DOMAIN, 32, 1), str):
        assert virsh("destroy", "web") == ""
        return f"it was enrolled, and libvirt then gave its disk to user {disk.stat().st_uid}"
    assert "setfacl" in refusal, refusal


run(check, own_users=False)
