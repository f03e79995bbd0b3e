"""A domain that was enrolled as it ran is lost if its old QEMU ends while it is split. Any other guest survives that.

That QEMU is killed, with its ferry-qemu and their agent. With `destroy`, `virsh destroy` ends it instead.
Breaks P92. With `control` nothing is killed.
"""

import os
import signal
import sys

from libvirt_rig import LinuxAgents, in_background, run, until
from tests.integration.test_running_domains import await_movable, boot_plain, enrol, own_qemu


def has_ended(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


def check():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed, ["disk", "churn"], disk=bed.make_disk())))
    qemu, move = own_qemu(vm), bed.move(vm)
    bed.reach("half")
    if "destroy" in sys.argv:
        in_background(lambda: vm.virsh("destroy", on=bed.a))
        until(lambda: has_ended(qemu), "its old QEMU to end", 60)
    elif "control" not in sys.argv:
        holder, crash = vm.pid(bed.a), bed.fault("crash", bed.a.name)
        for each in qemu, holder:
            os.kill(each, signal.SIGKILL)
        until(lambda: has_ended(qemu), "its old QEMU to end", 60)
        bed.heal(crash)
    bed.release()
    if (outcome := move.outcome(bed.b))["result"] != "COMPLETED":
        return f"the VM is {outcome['result']}: {outcome['reason']}"
    move.completes()
    bed.virsh_shows(vm)


run(check)
