"""A destination's QEMU is killed as its Load begins. The move is refused with "the domain has changed", which is false.

Cause: a QEMU that did not answer was taken for one with no disks.
"""

import contextlib
import os
import signal

from libvirt_rig import (
    LinuxAgents,
    disk_xml,
    has_unread,
    is_stamped,
    run,
    stamper,
    system_disk,
    until,
)


def check():
    bed, disk = LinuxAgents(hold=["handover"], hosts_per_rack=2), system_disk(stamper())
    vm = bed.create_tiny(devices=disk_xml(disk))
    move = bed.move(vm)
    bed.reach("handover")
    os.kill(qemu := vm.qemu(bed.b), signal.SIGSTOP)
    bed.release()
    with contextlib.suppress(OSError):  # its agent ends it once the Load is overdue
        until(lambda: has_unread(qemu, b'"query-block"'), "the Load to ask for the disks", 120)
        os.kill(qemu, signal.SIGKILL)
    outcome = move.outcome(bed.a)
    assert outcome["result"] == "ABORTED" and is_stamped(disk), outcome
    if "has changed" in outcome["reason"]:
        return f"its QEMU was killed, and the move ended with: {outcome['reason']}"


run(check)
