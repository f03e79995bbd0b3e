"""No command that waits in an enrolled VM's handover harms it, even once the lock is lost."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, meddling, with_linux
from tests.integration.test_running_domains import await_movable, boot_plain, enrol, monitor
from tests.lab import system
from tests.lab.linux.domain import disk_xml

COMMANDS = [
    "blockresize vda 64M",
    "blockpull vda",
    "blockcommit vda --active --pivot",
    f"dump {STORAGE}/core",
]


def lose_libvirtd(bed, _):
    bed.a.libvirt.kill()
    bed.a.libvirt.start()


def lose_the_keeper(bed, vm):
    holder = vm.pid(bed.a)
    lists = Path(f"/proc/{holder}/task").glob("*/children")
    system.freeze(holder)
    assert (keepers := [int(child) for each in lists for child in each.read_text().split()])
    for pid in *keepers, holder:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize(
    "mishap, command",
    [(lose_libvirtd, command) for command in COMMANDS] + [(lose_the_keeper, COMMANDS[0])],
)
@with_linux
def test_it_comes_back_and_its_disks_are_libvirts_again(mishap, command):
    bed = LinuxAgents(hold=["handover"], flags={"r0h1": meddling("bad_state")}, hosts_per_rack=2)
    base, top = STORAGE / "base", STORAGE / "top"
    base.write_bytes(os.urandom(1 << 20))
    system.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, top)
    disk = disk_xml(top, format="qcow2").replace("/><source", " cache='none'/><source")
    vm = await_movable(enrol(bed, boot_plain(bed, devices=disk)))
    move = bed.move(vm)
    bed.reach("handover")
    mishap(bed, vm)
    waiting = ThreadPoolExecutor().submit(vm.virsh, *command.split())
    with pytest.raises(TimeoutError):
        waiting.result(timeout=2)
    bed.release()
    print(waiting.result())
    move.aborts()
    until(lambda: "ferry-cover" not in monitor(vm, "info block -n"), "its disk to be uncovered")
    await_movable(vm).runs_on()
    assert vm.virsh("blockresize", "vda", "96M") == ""
