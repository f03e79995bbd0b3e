"""The example `start-vm` starts a second copy of a VM that runs on another host, and on a host that is safe to reboot.

Breaks P1, P44, P40 and start-vm's "It fails if the VM may run elsewhere, or if the host is being emptied". An orchestrator defines a VM
on a, and runs start-vm. Ferry evacuates a. The orchestrator, which has not learned of the move, does the same again.
With `control` its XML has another title the second time.
Cause: jobs/commands.cc's create takes the request for a repeat, and cli/commands/vms.cc's enrol does not look at the guest's host. So
no agent changes the definition's emulator, and the stock QEMU starts.
"""

import os
import subprocess
import sys

from fleet import Fleet, until
from libvirt_rig import run

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.linux.domain import domain_xml

UUID = "<uuid>5b0c2f4e-7d1a-4c3b-9e8f-0a1b2c3d4e5f</uuid>"


def check():
    fleet = Fleet(racks=1, real_vms=True)
    a, b = fleet.hosts.values()
    fleet.start()
    for host in a, b:
        shown = lambda: fleet.get(f"hosts/{host.name}").get("hypervisor", "")
        until(lambda: shown().startswith("QEMU"), "libvirt", 60)
    STORAGE.mkdir(exist_ok=True)
    xml = domain_xml("web", 32, 1)
    settings = os.environ | {
        "PATH": f"{os.path.dirname(system.program('ferry'))}:{os.environ['PATH']}",
        "FERRY_CONFIG": str(credentials.CLI_CONFIG),
        "HOSTS_LIBVIRT": a.libvirt.uri,
    }

    def define_and_start(more=""):
        (file := STORAGE / "web.xml").write_text(xml.replace("</name>", f"</name>{UUID}{more}", 1))
        assert (said := a.libvirt.virsh("define", file)) == "", said
        command = [system.REPOSITORY / "deploy/commands/start-vm", "web", a.name]
        return subprocess.run(command, env=settings, stdout=sys.stderr).returncode

    assert define_and_start() == 0
    until(lambda: fleet.get("vms/web")["state"] == "running", "the VM to run", 60)
    assert (done := fleet.ferry(f"evacuate {a.name} --timeout 60")).returncode == 0, done.text
    assert fleet.ferry(f"host safe-to-reboot {a.name} --wait --timeout 30").returncode == 0
    until(lambda: "web" not in a.libvirt.domains(), "a to forget it", 30)
    code = define_and_start("<title>changed</title>" if "control" in sys.argv else "")
    running = [host.name for host in (a, b) if "web" in host.libvirt.domains("--state-running")]
    if running != [b.name]:
        return f"start-vm exited with {code}, and web runs on {running}"


run(check)
