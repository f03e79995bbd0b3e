"""Linux under stock QEMU, on real agents with no controller."""

import functools
import json
import os
from dataclasses import dataclass

import pytest

from tests.lab import sandbox
from tests.lab.fleet.host import GUEST_RECORD_DIR, image_holder
from tests.lab.linux import image
from tests.lab.linux.client import Client, connect
from tests.lab.linux.network import BRIDGE, TenantNetwork
from tests.integration.rigs.agents import PAGES_IN_MIB, Agents, Vm, sandboxed, until

STORAGE = sandbox.ROOT / "storage"  # every host sees it


def with_linux(test):
    """As `sandboxed`, after building the image. Reports a skip where real VMs can't run."""
    inside = sandboxed(test)

    @functools.wraps(inside)
    def outside(**arguments):
        if reason := image.missing_rights():
            pytest.skip(reason)
        image.build()
        inside(**arguments)

    return outside


@dataclass
class LinuxVm(Vm):
    address: str = ""
    client: Client | None = None

    def report(self, host=None):
        guests = (host or self.host).ask()["guests"]
        return next(guest for guest in reversed(guests) if guest["spec"]["vm"] == self.name)

    def qemu(self, host=None):
        return image_holder(self.pid(host or self.host))

    def console(self):
        """All that it has printed, on every host."""
        files = GUEST_RECORD_DIR.glob(f"{self.name}.*.console")
        in_order = sorted(files, key=lambda path: int(path.suffixes[-2][1:]))
        return "".join(path.read_text(errors="replace") for path in in_order)

    def await_boot(self, count=1):
        until(lambda: self.console().count(image.READY) >= count, f"{self.name} to boot")

    def serve(self, mib=8, **pace):
        """Fills its Redis, and keeps a client asking."""
        self.client = Client(self.address, mib * PAGES_IN_MIB)
        self.client.fill()
        self.client.start(**pace)

    def press(self, port):
        connect(self.address, port).close()

    def runs_on(self, host=None):
        """Returns once its client has had another answer, and each of its loads has done more."""
        loads = self.spec["machine"]["command_line"].partition("loads=")[2].split(",")
        signs = lambda: [self.console().count(f"ferry-lab: {load} ") for load in loads if load] + (
            [len(self.client.requests)] if self.client else []
        )
        before = signs()

        def moved_on():
            assert not image.kernel_bugs(self.console()), self.console()
            assert not self.client or not self.client.errors, self.client.errors
            return all(then < now for then, now in zip(before, signs()))

        until(moved_on, f"{self.name} to run on")

    def verify(self):
        until(lambda: self.state(self.host) == "RUNNING", f"{self.name} to be at rest")
        self.runs_on()
        if self.client:
            self.client.stop()
            self.client.read_back()
            assert not self.client.errors
            self.client.start()
        assert not image.kernel_trouble(self.console()), self.console()


class LinuxAgents(Agents):
    def __init__(self, flags=None, **keys):
        """`flags` maps a host's name to the agent flags in which it differs from the others."""
        super().__init__(start=False, **keys)
        self.image = image.build()
        self.tenants = TenantNetwork(self.hosts)
        STORAGE.mkdir()
        for name, host in self.hosts.items():
            host.flags |= {"vm-folders": f"{self.image},{STORAGE}", "vm-bridges": BRIDGE}
            host.flags |= (flags or {}).get(name, {})
        self.start_agents()
        for host in self.hosts.values():
            self.hypervisor(host)

    @staticmethod
    def hypervisor(host):
        """What the host offers, once its agent has looked."""

        def known():
            found = host.ask().get("hypervisor", {})
            return None if "yet to hear" in found.get("unavailable", "") else [found]

        return until(known, f"{host.name} to ask its QEMU")[0]

    def make_disk(self, name="disk", mib=32):
        path = STORAGE / name
        path.touch()
        os.truncate(path, mib << 20)
        return path

    def describe(self, **keys):
        """A new address, and the lab's guest with that address."""
        address = self.tenants.new_address()
        return address, image.machine(self.image, address, BRIDGE, **keys)

    def create(self, machine, address="", mib=192, vcpus=2, on=None, workload=None, **spec):
        """Returns the VM, or the reason why its host could not start it."""
        host, name = on or self.a, f"vm{next(self.numbers)}"
        spec = {"vm": name, "pages": mib * PAGES_IN_MIB, "vcpus": vcpus, "huge_pages": True} | spec
        order = {"spec": spec | {"machine": machine}, "workload": json.dumps(workload or {})}
        vm = LinuxVm(spec, {}, host, address=address)
        host.ask({"create": [order]})
        until(lambda: vm.state(host) != "BOOTING", f"{name} to start")
        if vm.state(host) is None:
            return next(each["reason"] for each in host.ask()["outcomes"] if each["vm"] == name)
        vm.spec["machine"] = vm.report()["spec"]["machine"]  # as its host has pinned it
        return vm

    def boot_linux(self, mib=192, vcpus=2, huge_pages=True, change=None, **keys):
        address, machine = self.describe(**keys)
        vm = self.create(machine | (change or {}), address, mib, vcpus, huge_pages=huge_pages)
        assert isinstance(vm, LinuxVm), vm
        vm.await_boot()
        return vm

    def print_logs(self):
        super().print_logs()
        for path in sorted(GUEST_RECORD_DIR.glob("*.console")):
            print(f"--- {path.name}", path.read_text(errors="replace")[-3000:], sep="\n")
