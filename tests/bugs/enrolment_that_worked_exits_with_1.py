"""`ferry enrol` exits with 1, as for a refusal, if a host falls silent after its domain was enrolled (P40, Q48).

Scene: the command is held while its domain is enrolled, as if it waited for another host. The domain's host then falls silent,
and the command goes on. With `control` that host stays in touch.

Cause: await_enrolment (cli/commands/enrol.cc) waits only while a guest is `creating`, and counts `unknown` as a failure. `vm create` waits on.
"""

import os
import signal

import sys

from fleet import Fleet, sandbox, until, within
from libvirt_rig import domain_xml, run


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    host = fleet.hosts["r0h0"]
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1))
    assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", "db") == ""
    until(lambda: fleet.get("hosts/r0h0").get("unknown_domains"), "the census", 60)
    qemu = int((host.run_dir / "libvirt/qemu/db.pid").read_text())
    state = lambda: fleet.call("GET", "/v1/vms/db")[1].get("state")

    os.kill(qemu, signal.SIGSTOP)  # so that the enrolment can't end before the command is held
    command = fleet.ferry("enrol r0h0 --timeout 200", wait=False)
    until(state, "the guest", 60)
    command.send_signal(signal.SIGSTOP)
    os.kill(qemu, signal.SIGCONT)
    until(lambda: state() == "running", "db to be enrolled", 60)
    if "control" not in sys.argv:
        host.process.send_signal(signal.SIGSTOP)
        until(lambda: state() == "unknown", "the silence", 60)
    command.send_signal(signal.SIGCONT)
    within(3, lambda: command.poll() is not None)
    host.process.send_signal(signal.SIGCONT)
    said = " ".join(command.communicate()[0].split())
    if command.returncode != 0:
        return f"the domain was enrolled, and the command exited with {command.returncode}: {said}"


run(check)
