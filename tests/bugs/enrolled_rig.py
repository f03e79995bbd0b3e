"""What the reproducers for domains that are enrolled as they run share: a fleet, and a plain domain on its first host."""

import os
import signal
import subprocess
import sys
import time

from fleet import until, within

from tests.integration.rigs.fleet import Fleet as HeldFleet
from tests.integration.rigs.real_vms import LinuxVm, STORAGE
from tests.lab.linux import image, libvirt
from tests.lab.linux.domain import disk_xml
from tests.lab.linux.network import TenantNetwork


CONTROL = "control" in sys.argv


def real_fleet(hold=(), flags=(), **shape):
    fleet = HeldFleet(hold, flags, start=False, **{"hosts_per_rack": 2} | shape)
    fleet.image, fleet.cards = image.build(), TenantNetwork(fleet.hosts)
    STORAGE.mkdir(exist_ok=True)
    libvirt.set_up(fleet.hosts, fleet.records, [fleet.image, STORAGE])
    fleet.start()
    for name in fleet.hosts:
        until(lambda: fleet.host(name).get("hypervisor", "").startswith("QEMU"), "libvirt", 60)
    return fleet


def new_disk(name, format="raw", target="vda"):
    subprocess.run(["qemu-img", "create", "-qf", format, STORAGE / name, "32M"], check=True)
    return disk_xml(STORAGE / name, target, format).replace("/><source", " cache='none'/><source")


def boot_plain(fleet, name="web", mib=192, vcpus=1, loads=(), edit=lambda xml: xml, **hardware):
    """Plain libvirt defines and boots Linux on the first host."""
    address = fleet.cards.new_address()
    xml = edit(image.domain(fleet.image, name, mib, vcpus, address, loads, **hardware))
    (path := STORAGE / f"{name}.xml").write_text(xml)
    said = fleet.a.libvirt.virsh("define", path) + fleet.a.libvirt.virsh("start", name)
    assert not said, said
    (vm := LinuxVm({"vm": name}, {}, fleet.a, address=address, loads=loads)).await_boot()
    return vm


def await_movable(fleet, vm, seconds=60):
    fits = lambda: fleet.ferry(f"evacuate {vm.host.name} --dry-run").returncode == 0
    assert within(seconds, lambda: "unmovable" not in fleet.vm(vm.name) and fits()), fleet.vm(
        vm.name
    )


def enrol(fleet, vm):
    is_listed = lambda: vm.name in fleet.ferry(f"enrol {vm.host.name} --dry-run").stdout
    until(is_listed, "the host to list the domain", 60)
    done = fleet.ferry(f"enrol {vm.host.name} --domains {vm.name}")
    assert done.returncode == 0, done.stdout + done.stderr
    until(lambda: "ferry-emulator" in vm.virsh("dumpxml", "--inactive"), "its new definition", 60)
    time.sleep(2)
    await_movable(fleet, vm)
    return vm


def qemu_of(vm, host=None):
    return int(((host or vm.host).run_dir / f"libvirt/qemu/{vm.name}.pid").read_text())


def move(fleet, vm, to):
    fleet.submit({"kind": "migrate", "vm": vm.name, "destination": to.name})
    has_arrived = (
        lambda: (seen := fleet.vm(vm.name))["host"] == to.name and seen["state"] == "running"
    )
    assert within(60, has_arrived), (fleet.vm(vm.name), [m.get("reason") for m in fleet.moves()])
    vm.host = to
    until(lambda: vm.name in to.libvirt.domains("--persistent"), "its definition", 60)
    fleet.ends()


def create_linux(fleet, name="web", mib=192, **hardware):
    """Ferry itself creates and boots Linux on the first host."""
    address = fleet.cards.new_address()
    xml = image.domain(fleet.image, name, mib, 1, address, **hardware)
    fleet.api.insist("POST", "/v1/vms", {"id": name, "host": fleet.a.name, "domain": xml})
    (vm := LinuxVm({"vm": name}, {}, fleet.a, address=address)).await_boot()
    await_movable(fleet, vm)
    return vm


def reach_handover(fleet, vm):
    fleet.submit({"kind": "migrate", "vm": vm.name, "destination": fleet.b.name})
    fleet.reach("handover")


def give_back(fleet, vm):
    """The destination's QEMU dies in the handover, so the move is aborted. No other follows."""
    os.kill(qemu_of(vm, fleet.b), signal.SIGKILL)
    fleet.ferry(f"job cancel {fleet.job_id}")
    fleet.release()
    until(lambda: fleet.moves("&state=aborted"), "the move to be aborted", 60)
