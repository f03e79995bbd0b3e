"""A split VM that was enrolled as it ran loses its `keep-ram` process, and nothing starts another. The end of its old QEMU then loses it.

Its ferry-qemu and its agent are well all along, and have 5 s to notice. Breaks P92. With `control` the keeper lives.
Cause: ram_keeper::start is called only by EnrolledVm::guard.
"""

import os
import signal
import time

from libvirt_rig import LinuxAgents, run, until, within
from small_vms import CONTROL

from tests.integration.test_running_domains import await_movable, boot_plain, enrol, own_qemu


def tracer_of(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("TracerPid"))


def check():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed)))
    qemu, move = own_qemu(vm), bed.move(vm)
    bed.reach("half")
    if not CONTROL and (keeper := tracer_of(qemu)):
        os.kill(keeper, signal.SIGKILL)
        until(lambda: tracer_of(qemu) != keeper, "the keeper's end", 30)
        within(5, lambda: tracer_of(qemu))
    os.kill(qemu, signal.SIGKILL)
    time.sleep(1)
    bed.release()
    if (outcome := move.outcome(bed.b))["result"] != "COMPLETED":
        return f"the VM is {outcome['result']}: {outcome['reason']}"


run(check)
