"""`ferry enrol HOST --domains 'web-*'` exits with 0 for a silent host on which web-1 runs, and enrols nothing (P40).

The host's last report listed another domain, db-1. With `control` it listed none.
"""

import os
import signal
import sys

from fleet import Fleet, until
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

    if "control" not in sys.argv:
        start("db-1")
        until(lambda: fleet.get("hosts/r0h0").get("unknown_domains"), "the census", 30)
    os.kill(host.process.pid, signal.SIGSTOP)
    try:
        start("web-1")
        until(lambda: not fleet.get("hosts/r0h0").get("reachable"), "the silence", 60)
        done = fleet.ferry("enrol r0h0 --domains 'web-*'")
    finally:
        os.kill(host.process.pid, signal.SIGCONT)
    if done.returncode == 0 and fleet.call("GET", "/v1/vms/web-1")[0] == 404:
        return f"web-1 runs on the silent r0h0 and is not enrolled, and the command exited with 0 and said only {done.text!r}"


run(check)
