"""Tries, with plain libvirt calls, whether a waiting copy can be transient and yet be spared by a refused define.

A domain that was undefined as it ran is both. This shows that, and then tries to undefine a waiting copy.

    PYTHONPATH=.:tests/bugs /usr/bin/python3 journal/experiments/transient_with_a_definition.py
"""

from libvirt_rig import STORAGE, LinuxAgents, domain_xml, run


def check() -> None:
    bed = LinuxAgents()
    there = bed.b.libvirt
    (path := STORAGE / "plain.xml").write_text(domain_xml("plain", 32, 1))
    there.virsh(f"define {path}; start plain; undefine plain")
    path.write_text(there.virsh("dumpxml", "plain"))
    (there.definitions / "plain.xml.new").mkdir()
    print("define:", there.virsh("define", path), "autostart:", there.virsh("autostart", "plain"))
    print(there.domains())

    bed.virsh_shows(vm := bed.create_tiny())
    path.write_text(vm.virsh("dumpxml", "--inactive"))
    bed.prepare(vm)
    print("a waiting copy:", there.virsh(f"define {path}; undefine {vm.name}"))


run(check)
