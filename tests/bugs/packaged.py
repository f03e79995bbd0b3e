"""What the scripts beside this file share: machines whose programs are replaced in place, as by the package."""

import os
import shutil
import subprocess
import sys
import time

from fleet import Fleet, until
from libvirt_rig import stamper

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.integration.rigs.programs import BIN as NEW
from tests.integration.rigs.real_vms import STORAGE
from tests.lab import sandbox
from tests.lab.fleet import host as lab_host
from tests.lab.linux.domain import disk_xml, domain_xml


CONTROL = "control" in sys.argv
ON_A_HOST = (
    "ferry-agent ferry-emulator ferry-guest ferry-qemu ferry-verify libferry-qemu.so".split()
)


def one_line(text):
    return " ".join(str(text).split())


def restart(machine, programs):
    """SIGTERM, and a start of the program in that folder."""
    old, machine.process = machine.process, None
    old.terminate()
    old.wait()
    lab_host._usage_of.cache_clear()  # the lab asks each program only once which flags it has
    os.environ["FERRY_BIN"] = str(programs)
    machine.start()
    os.environ["FERRY_BIN"] = str(NEW)


def unpack(host, release):
    """Each file is replaced by a rename, under the name that it had, as dpkg does it."""
    (folder := sandbox.ROOT / "usr" / host.name).mkdir(parents=True, exist_ok=True)
    (kept := sandbox.ROOT / "usr" / ("old" if release == OLD else "new")).mkdir(exist_ok=True)
    for name in ON_A_HOST:
        if not (kept / name).exists():
            subprocess.run(["install", "--strip", release / name, kept / name], check=True)
        shutil.copy(kept / name, folder / "dpkg-new")
        (folder / "dpkg-new").rename(folder / name)
    return folder


class Rack(Fleet):
    """Hosts with a libvirtd each, and the given releases."""

    def __init__(self, *releases, **more):
        shape = {"racks": 1, "hosts_per_rack": len(releases), "host_memory_mib": 1024}
        super().__init__(real_vms=True, **shape, **more)
        STORAGE.mkdir(exist_ok=True)
        self.all = list(self.hosts.values())
        for host in self.all:
            host.flags["vm-folders"] += f",{STORAGE}"
        for controller in self.controllers.values():
            controller.whole_handover = True
        self.start()
        for host, release in zip(self.all, releases):
            self.install(host, release)

    def install(self, host, release):
        host.release = release
        restart(host, unpack(host, release))
        found = lambda: (host.ask() or {}).get("hypervisor", {"unavailable": "no answer"})
        until(lambda: not found().get("unavailable"), f"{host.name} to offer real VMs", 60)
        shown = lambda: self.get(f"hosts/{host.name}")
        until(lambda: shown()["reachable"] and "QEMU" in shown()["hypervisor"], "its report", 60)

    def file(self, text):
        (path := STORAGE / f"{time.time_ns()}.xml").write_text(text)
        return path

    def stamping_domain(self, name, mib=32, devices="", **more):
        """Returns its XML's file, and the disk to which it writes all the time."""
        (disk := STORAGE / f"{name}.raw").write_bytes(stamper().ljust(1 << 20, b"\0"))
        drive = disk_xml(disk).replace("type='raw'", "type='raw' cache='none'")
        return self.file(domain_xml(name, mib, 1, devices=drive + devices, **more)), disk

    def shown(self, name):
        vm = self.get(f"vms/{name}")
        return vm["state"], vm.get("host"), vm.get("reason")

    def moves_of(self, name):
        return [(m["state"], m.get("reason")) for m in self.get(f"migrations?vm={name}")["items"]]
