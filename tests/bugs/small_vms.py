"""What the scripts beside this file share: one rack whose hosts have a libvirtd each, and tiny VMs."""

import re
import secrets
import shutil
import subprocess
import sys
import time

from fleet import Fleet, until, within
from libvirt_rig import boot_sector

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import system
from tests.lab.fleet import credentials


CONTROL = "control" in sys.argv
IDLES = boot_sector("f4 ebfd")
UEFI = (
    "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>"
    "<nvram template='/usr/share/OVMF/OVMF_VARS.fd'>{}</nvram>"
)


def cpu_with_no_log(mib, svm="require"):
    """For two vCPUs. They are on two NUMA nodes, so no emulator's dirty log serves the VM."""
    cells = "".join(f"<cell id='{n}' cpus='{n}' memory='{mib // 2}' unit='MiB'/>" for n in (0, 1))
    model = f"<model>qemu64</model><feature policy='{svm}' name='svm'/>"
    return f"<cpu mode='custom' check='none'>{model}<numa>{cells}</numa></cpu>"


def one_line(text):
    return " ".join(str(text).split())


def new_disk(name, sector=IDLES, format="raw"):
    (raw := STORAGE / f"{name}.raw").write_bytes(sector.ljust(1 << 20, b"\0"))
    if format == "raw":
        return raw
    subprocess.run(["qemu-img", "convert", "-O", format, raw, STORAGE / name], check=True)
    return STORAGE / name


class Rack(Fleet):
    def __init__(self, hosts=2, devices=None, **more):
        super().__init__(racks=1, hosts_per_rack=hosts, host_memory_mib=1024, real_vms=True, **more)
        STORAGE.mkdir(exist_ok=True)
        self.all = list(self.hosts.values())
        for host in self.all:
            host.flags["vm-folders"] += f",{STORAGE}"
            host.flags["vm-devices"] = devices
        self.start()

    def install_hooks(self):
        """Gives each libvirtd the package's hook."""
        for host in self.all:
            (hooks := host.libvirt.folder / "etc/libvirt/hooks/qemu.d").mkdir(parents=True)
            shutil.copy(system.REPOSITORY / "deploy/libvirt/qemu-hook", hooks)
            host.libvirt.kill()
            host.libvirt.start()

    def virsh_migrate(self, name, here, there):
        options = "--live", "--persistent", "--undefinesource", "--unsafe"
        ends = there.libvirt.uri, f"tcp://{there.place.address}"
        return here.libvirt.virsh("migrate", *options, name, *ends)

    def file(self, text):
        (path := STORAGE / f"{time.time_ns()}.xml").write_text(text)
        return path

    def launch(self, xml, host):
        name = re.search("<name>(.*?)</name>", xml)[1]
        done = self.ferry(f"vm create {name} --host {host.name} --domain {self.file(xml)}")
        assert done.returncode == 0, done.text
        until(lambda: name in host.libvirt.domains("--persistent"), "its definition", 30)

    def enrol_when_ready(self, name, host):
        """Gives `ferry enrol`'s first answer once the host has described its libvirt and listed that domain."""

        def answer():
            if name not in self.ferry(f"enrol {host.name} --dry-run").text:
                return None
            done = self.ferry(f"enrol {host.name}")
            return None if "yet to hear from its libvirt" in done.text else done

        return until(answer, "its host to be ready", 90)

    def shift(self, name, to, timeout_s=25):
        """Moves a VM. Returns "", or why it did not move."""
        done = self.ferry(f"migrate {name} --to {to.name} --timeout {timeout_s}")
        if done.returncode == 0:
            within(15, lambda: name in to.libvirt.domains("--persistent"))
        return one_line(done.text) if done.returncode else ""

    def remove(self, name):
        uid = self.get(f"vms/{name}")["uid"]
        self.must("DELETE", f"/v1/vms/{uid}")
        until(lambda: self.call("GET", f"/v1/vms/{uid}")[0] == 404, "its deletion", 60)

    def shown(self, name):
        vm = self.get(f"vms/{name}")
        return vm["state"], vm.get("host"), vm.get("reason")


class RackWithTokens(Rack):
    """Each host has a token that is good for it alone."""

    def start(self):
        self.tokens = {host.name: secrets.token_hex(16) for host in self.all}
        with credentials.TOKENS.open("a") as tokens:
            tokens.writelines(f"host {name} {secret}\n" for name, secret in self.tokens.items())
        super().start()
