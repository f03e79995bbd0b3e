"""Tries, with plain libvirt calls, what a pin does for a copy that libvirt has a definition of.

    source  a source's new libvirtd finds the definition by a link, and the move is aborted. With `leaves` it completes
    copy    a waiting copy is defined and pinned, and the move is aborted. With `leases` the VM has one
    rename  a domain gets its autostart under another name

    PYTHONPATH=.:tests/bugs /usr/bin/python3 journal/experiments/defined_and_pinned.py source|copy|rename
"""

import os
import signal
import sys

from libvirt_rig import STORAGE, LinuxAgents, in_background, result_of, run, within
from tests.integration.test_libvirt_handover import leased_vm, restart_libvirtd


def check() -> None:
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    bed.virsh_shows(vm := leased_vm(bed)[0] if "leases" in sys.argv else bed.create_tiny())
    (path := STORAGE / "vm.xml").write_text(xml := vm.virsh("dumpxml", "--inactive"))
    there = (bed.a if "source" in sys.argv else bed.b).libvirt
    if "rename" in sys.argv:
        path.write_text(xml.replace(f"<name>{vm.name}", "<name>other"))
        there.virsh(f"define {path}; autostart other; domrename other {vm.name}")
        print(there.domains("--autostart"))
        return
    if "source" in sys.argv:
        move = bed.move(vm)
        bed.reach("handover")
        (there.definitions / f"{vm.name}.xml").symlink_to(path)
        restart_libvirtd(vm)
    else:
        move = bed.prepare(vm)
        there.virsh("define", path)
        (there.definitions / f"{vm.name}.xml.new").mkdir()
    print("define:", there.virsh("define", path) or "confirmed", there.domains())
    said: list[str] = []
    in_background(lambda: said.append(there.virsh("autostart", vm.name) or "confirmed"))
    within(2, lambda: said)
    if "leaves" not in sys.argv:
        os.kill(vm.qemu(bed.b), signal.SIGKILL)
    bed.release()
    move.repeat_order()
    print(result_of(move)[0], "autostart:", within(35, lambda: said) and said)
    print("the VM has it:", within(3, lambda: vm.name in vm.host.libvirt.domains("--autostart")))


run(check)
