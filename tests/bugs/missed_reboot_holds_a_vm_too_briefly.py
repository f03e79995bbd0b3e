"""A guest is slow to obey a `virsh reboot` from before its enrolment. Ferry holds it for only 5 minutes, and a move would then leave it off.

Breaks P177.
"""

import os

from libvirt_rig import STORAGE, LinuxAgents, domain_xml, run, until
from tests.integration.test_running_domains import RUNNING_DOMAIN


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    virsh = bed.a.libvirt.virsh
    (path := STORAGE / "slow.xml").write_text(domain_xml("slow", 32, 1))
    assert virsh("define", path) == virsh("start", "slow") == ""
    assert virsh("reboot", "slow", "--mode", "acpi") == ""
    os.utime(bed.a.run_dir / "libvirt/qemu/slow.xml", (0, 0))  # that was long ago
    vm = bed.create("slow", RUNNING_DOMAIN, 32, 1)
    reason = until(lambda: vm.condition().get("unmovable"), "its first look", 60)
    if "virsh reset" not in reason:
        return f"libvirt owes the VM a reset, and it waits only for this: {reason}"


run(check)
