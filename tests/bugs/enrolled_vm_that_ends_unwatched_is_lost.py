"""A VM that was enrolled as it ran is destroyed while its ferry-qemu and its agent are dead. It is reported as dead, and not as shut down.

With `killed` its QEMU is killed instead, which must be reported as a death. Breaks P149.
"""

import os
import signal
import sys

from libvirt_rig import STORAGE, LinuxAgents, domain_xml, run, until
from tests.integration.test_running_domains import RUNNING_DOMAIN, own_qemu


def check():
    bed, is_killed = LinuxAgents(hosts_per_rack=2), "killed" in sys.argv
    (path := STORAGE / "web.xml").write_text(domain_xml("web", 32, 1))
    assert bed.a.libvirt.virsh("define", path) == bed.a.libvirt.virsh("start", "web") == ""
    vm = bed.create("web", RUNNING_DOMAIN, 32, 1)
    holder, crash = vm.pid(bed.a), bed.fault("crash", bed.a.name)
    os.kill(holder, signal.SIGKILL)
    os.kill(own_qemu(vm), signal.SIGKILL) if is_killed else vm.virsh("destroy")
    until(lambda: vm.virsh("domstate") == "shut off", "its end", 30)
    bed.heal(crash)
    (outcome,) = until(lambda: bed.a.ask()["outcomes"], "its outcome", 60)
    if outcome.get("shut_down", False) == is_killed:
        return f"libvirt says '{vm.virsh('domstate', '--reason')}', and Ferry '{outcome['reason']}'"


run(check)
