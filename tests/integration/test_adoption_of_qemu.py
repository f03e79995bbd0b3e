"""A VM that a stock QEMU started joins Ferry without a reboot, or runs on where it was."""

import json
import subprocess

from tests.lab import system
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux.network import BRIDGE
from tests.integration.rigs.agents import until
from tests.integration.rigs.meddling import Monitor
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, LinuxVm, with_linux

SOCKET = STORAGE / "qmp"


def start_stock_qemu(bed, *more):
    """As somebody might by hand. Returns its process, and a LinuxVm that can watch it."""
    address, machine = bed.describe(loads=["disk", "churn"])
    with bed.a.on_its_network():
        system.batch("ip", ["tuntap add own mode tap", f"link set own master {BRIDGE} up"])
    command = "qemu-system-x86_64 -nodefaults -display none -m 192 -smp 2 -cpu Westmere".split()
    command += ["-kernel", machine["kernel"], "-initrd", machine["initrd"]]
    command += ["-append", machine["command_line"], "-qmp", f"unix:{SOCKET},server=on,wait=off"]
    command += ["-serial", f"file:{GUEST_RECORD_DIR}/stock.0.0.console"]
    command += ["-drive", f"file={bed.make_disk()},format=raw,if=virtio"]
    command += ["-netdev", "tap,id=n,ifname=own,script=no", "-device", "virtio-net-pci,netdev=n"]
    process = bed.a.spawn([*command, *more], STORAGE / "log")
    vm = LinuxVm({"vm": "stock", "machine": machine}, {}, bed.a, address=address)
    vm.await_boot()
    vm.serve()
    return process, vm


def describe(bed):
    with bed.a.on_its_network():
        command = [system.program("ferry-qemu"), "describe-vm", SOCKET]
        done = subprocess.run(command, capture_output=True, text=True)
    return json.loads(done.stdout) if done.returncode == 0 else done.stderr


def adopt(bed, vm, **change):
    found = describe(bed)
    keys = {"mib": int(found["pages"]) // 256, "vcpus": found["vcpus"]}
    return bed.create(
        found["machine"] | change, vm.address, workload={"adopt": str(SOCKET)}, **keys
    )


@with_linux
def test_an_adopted_vm_keeps_its_client_and_its_disk_and_then_moves():
    bed = LinuxAgents()
    original, stock = start_stock_qemu(bed, "-vga", "std")
    vm = adopt(bed, stock)
    assert isinstance(vm, LinuxVm), vm
    assert original.wait(60) == 0
    vm.client = stock.client
    vm.verify()
    bed.move(vm, mode="HYBRID").completes()
    bed.move(vm, to=bed.c).completes()


@with_linux
def test_a_vm_that_cannot_be_adopted_runs_on_untouched():
    """Nothing but QEMU's migration itself notices the parallel port."""
    bed = LinuxAgents()
    original, stock = start_stock_qemu(bed, "-parallel", "null")
    assert "not that of the running VM" in adopt(bed, stock, cpu="Nehalem")
    assert "parallel" in adopt(bed, stock)
    stock.runs_on()

    monitor = Monitor(str(SOCKET))
    assert not [each for each in monitor("query-migrate-capabilities") if each["state"]]
    monitor("device_add", driver="virtio-rng-pci")
    monitor.close()
    assert "virtio-rng-pci device" in describe(bed)
    stock.client.stop()
    stock.client.read_back()
    assert not stock.client.errors and original.poll() is None
    until(lambda: not bed.a.guests(), "nothing to be left of the attempts")
