"""A source's libvirtd dies just before the handover of a VM that was enrolled as it ran. The VM runs on, and is shown as stopped.

With `dropped`, libvirt drops that VM from its list in the handover. It stays stopped, and nothing says what would mend that.
Cause: the driver noted its handover before its first call to libvirt, and only libvirt can undo one.
"""

import os
import signal
import sys

from libvirt_rig import LinuxAgents, run, within

from tests.integration.test_libvirt_handover import restart_libvirtd, retitled
from tests.integration.test_running_domains import await_movable, boot_plain, enrol


def down(bed, vm):
    move = bed.prepare(vm)
    bed.a.libvirt.kill()
    move.repeat_order()
    move.aborts("libvirt")
    if within(3, lambda: vm.condition()["trouble"] != "NONE"):
        vm.runs_on()
        return f"the VM serves its client, and its agent says: {vm.condition()['reason']}"
    bed.a.libvirt.start()


def dropped(bed, vm):
    definition, move = retitled(vm), bed.move(vm)
    bed.reach("handover")
    restart_libvirtd(vm)
    assert "error" in bed.a.libvirt.virsh("define", definition)
    os.kill(vm.qemu(bed.b), signal.SIGKILL)
    bed.release()
    assert move.outcome(bed.b)["result"] == "ABORTED"
    if not within(20, lambda: "restart libvirtd" in vm.condition()["reason"]):
        return f"the VM stays stopped, and its agent says only: {vm.condition()['reason']}"
    restart_libvirtd(vm)


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed, ())))
    if fault := (dropped if "dropped" in sys.argv else down)(bed, vm):
        return fault
    bed.release()
    bed.virsh_shows(vm)
    bed.move(await_movable(vm)).completes()


run(check)
