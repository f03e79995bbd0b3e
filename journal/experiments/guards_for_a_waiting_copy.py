"""Tries, with plain libvirt calls, three ways to guard a waiting copy's definition and autostart.

    PYTHONPATH=.:tests/bugs /usr/bin/python3 journal/experiments/guards_for_a_waiting_copy.py pin|early|reload [leases]
"""

import os
import signal
import sys
import time

from libvirt_rig import STORAGE, LinuxAgents, in_background, run, until
from tests.integration.test_libvirt_handover import leased_vm


def check() -> None:
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := leased_vm(bed)[0] if "leases" in sys.argv else bed.create_tiny())
    (path := STORAGE / "vm.xml").write_text(vm.virsh("dumpxml", "--inactive"))
    there = bed.b.libvirt
    if "reload" in sys.argv:
        there.load_driver("storage")
        (STORAGE / "pool").mkdir()
        there.virsh("pool-define-as", "detached", "dir", "--target", STORAGE / "pool")
        there.virsh("pool-autostart", "detached")
        (there.definitions / f"{vm.name}.xml").write_text(path.read_text())
        (links := there.definitions / "autostart").mkdir(exist_ok=True)
        (links / f"{vm.name}.xml").symlink_to(f"/etc/libvirt/qemu/{vm.name}.xml")
        os.kill(there.process.pid, signal.SIGHUP)
        time.sleep(3)
        print(there.domains("--autostart"), there.virsh("pool-list", "--all"))
        return
    bed.prepare(vm)
    if "pin" in sys.argv:
        (there.definitions / f"{vm.name}.xml.new").mkdir()
        print(there.virsh("define", path), there.domains())
        return
    there.virsh("define", path)
    said: list[str] = []
    for words in ["autostart"], ["desc", "--config", "--new-desc", "late"]:
        in_background(lambda words=words: said.append(vm.virsh(*words, on=bed.b) or "confirmed"))
    time.sleep(2)
    os.kill(vm.qemu(bed.b), signal.SIGKILL)
    print(until(lambda: len(said) == 2 and said, "both answers", 60))


run(check)
