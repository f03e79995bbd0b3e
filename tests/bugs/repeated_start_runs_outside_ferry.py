"""If an orchestrator repeats its define and `start-vm` after a start that did not happen, the VM runs outside Ferry, shown as stopped.

Breaks P29, P40 and P23. The first try ends after `ferry vm enrol`. With `control` the second does not define the domain again.
Cause: the repeat gets the waiting guest, and its agent does not notice that the definition has the stock emulator again.
"""

import os
import subprocess
import sys

from fleet import Fleet, until, within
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

    (file := STORAGE / "web.xml").write_text(xml.replace("</name>", f"</name>{UUID}", 1))
    assert a.libvirt.virsh("define", file) == ""
    assert fleet.ferry(f"vm enrol web --host {a.name} --libvirt '{a.libvirt.uri}'").returncode == 0
    if "control" not in sys.argv:
        assert a.libvirt.virsh("define", file) == ""
    command = [system.REPOSITORY / "deploy/commands/start-vm", "web", a.name]
    if subprocess.run(command, env=settings, stdout=sys.stderr).returncode != 0:
        return None
    assert "web" in a.libvirt.domains("--state-running")
    if not within(15, lambda: fleet.get("vms/web")["state"] == "running"):
        vm = fleet.get("vms/web")
        print(fleet.concerns(), fleet.ferry(f"enrol {a.name} --timeout 20").text, file=sys.stderr)
        return f"start-vm exited with 0 and the VM runs, but Ferry says {vm['state']}: {vm.get('reason')}"


run(check)
