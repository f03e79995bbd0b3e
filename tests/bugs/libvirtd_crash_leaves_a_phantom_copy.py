"""A destination's libvirtd crashes while it starts a waiting copy, and restarts. It lists that copy as paused for ever, with no QEMU.

Each later move of the VM to that host is refused, and the empty host is never safe to reboot. Breaks P97 and P96.
With `create` it crashes while it starts a new VM.
Cause: libvirt does not reconnect to a domain whose saved status has no pid yet, and keeps that domain's job.
"""

import re
import subprocess

import sys

from fleet import ENDED, Fleet, MODE, sandbox, until, within
from libvirt_rig import domain_xml, run


def hold_after_first_status(host):
    """Stops libvirtd's thread once it has written the domain's status. Gives the tracer."""
    command = ["strace", "-f", "-P", "/run/libvirt/qemu/db.xml.new", "-e", "trace=/^rename"]
    command += ["-e", "inject=/^rename:delay_exit=600s", f"-p{host.libvirt.process.pid}"]
    with open(log := sandbox.ROOT / "strace", "w") as output:
        tracer = subprocess.Popen(command, stderr=output)
    until(lambda: "attached" in log.read_text(), "strace to attach", 30)
    return tracer


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here, there = fleet.hosts["r0h0"], fleet.hosts["r0h1"]
    if "create" in sys.argv:
        tracer = hold_after_first_status(there := here)
    fleet.post("vms", id="db", host=here.name, domain=domain_xml("db", 32, 1))
    if there is not here:
        until(lambda: "db" in here.libvirt.domains("--persistent"), "db", 60)
        tracer = hold_after_first_status(there)
        job = fleet.post("jobs", kind="migrate", vm="db", mode=MODE, must_fit=False)["id"]
    until((status := there.run_dir / "libvirt/qemu/db.xml").exists, "the domain's start", 60)
    there.libvirt.process.kill()
    tracer.kill()
    there.libvirt.process.wait()
    assert re.search("<domstatus [^>]* pid='(0|-1)'", status.read_text())
    if there is not here:
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job to end", 60)
    there.libvirt.start()
    if not within(20, lambda: not there.libvirt.domains()):
        return f"{there.name} lists {there.libvirt.domains()} with no QEMU"
    moved = fleet.ferry(f"migrate db --to {there.name} --timeout 90")
    assert moved.returncode == 0, moved.text


run(check)
