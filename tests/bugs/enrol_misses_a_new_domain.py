"""`ferry enrol HOST`, just after `virsh start`, exits with 0 and does not see that domain (P40).

The agent is held still across the start, so that its last census lacks the domain. With `silent` it is libvirtd that stops answering,
after a census that listed another domain.

Cause: the command went by the host's last census, and heeded a doubt only if that had listed nothing.
"""

import os
import signal
import sys

from fleet import Fleet, until, within
from libvirt_rig import run

from tests.lab import sandbox
from tests.lab.linux.domain import domain_xml


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    host = fleet.hosts["r0h0"]

    def start(name):
        (xml := sandbox.ROOT / f"{name}.xml").write_text(domain_xml(name, 32, 1))
        assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", name) == ""

    start("db-1")
    until(lambda: fleet.get("hosts/r0h0").get("unknown_domains"), "the census", 30)
    os.kill(host.process.pid, signal.SIGSTOP)
    start("web-1")
    if "silent" in sys.argv:
        os.kill(host.libvirt.process.pid, signal.SIGSTOP)
        os.kill(host.process.pid, signal.SIGCONT)
        until(lambda: fleet.get("hosts/r0h0")["reachable"], "the host", 60)
    command = fleet.ferry("enrol r0h0 --domains 'web-*' --dry-run", wait=False)
    if "silent" not in sys.argv:
        within(1, lambda: command.poll() is not None)
        os.kill(host.process.pid, signal.SIGCONT)
    text = command.communicate()[0]
    os.kill(host.libvirt.process.pid, signal.SIGCONT)
    if command.returncode == 0 and "web-1" not in text:
        return f"web-1 runs, and the command exited with 0 and said only {text!r}"


run(check)
