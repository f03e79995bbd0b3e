"""A real VM can't leave a host whose data disk hangs, which is just when an operator would evacuate it.

Breaks P82 and agent.md: "While the data folder's disk hangs, moves begin, resume and end as usual".

Scene: the source's data folder is covered by a FUSE mount that never answers, as in tests/integration/test_slow_host.py, and a real VM is moved.
With `destination` it is the destination's, which must say so, and refuse the VM before it stops. With `control` no disk hangs.

Cause: ferry-qemu writes and syncs the copy in `definitions/` with no time limit (programs/qemu/domain/domain.cc), before the handover.
"""

import os
import sys

from fleet import MODE, within
from libvirt_rig import is_stamped, run, stamper, system_disk

from tests.integration.rigs.real_vms import LinuxAgents
from tests.lab import system
from tests.lab.linux.domain import disk_xml


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(devices=disk_xml(disk := system_disk(stamper())))
    bed.virsh_shows(vm)
    server = os.open("/dev/fuse", os.O_RDWR)
    if "control" not in sys.argv:
        folder = (bed.b if "destination" in sys.argv else bed.a).data_dir
        options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
        system.syscall("mount", b"hung", os.fsencode(folder), b"fuse", 0, options)
    try:
        if "destination" in sys.argv:
            bed.move(vm, mode=MODE.upper())
            ends = within(45, lambda: bed.a.ask().get("outcomes"))
            if not ends or "the disk of the data folder" not in ends[0]["reason"]:
                return f"the destination has not named its disk in 45 s: {ends}"
            assert [each.stop for each in vm.record(bed.a).runs] == [None]
            return None
        move = bed.prepare(vm, mode=MODE.upper())
        move.repeat_order()
        ends = within(90, lambda: bed.a.ask().get("outcomes"))
        if not ends or ends[0]["result"] != "COMPLETED":
            how = (
                f"ended as {ends[0]['result']} ({ends[0].get('reason')})"
                if ends
                else "has not ended in 90 s"
            )
            return (
                f"the move {how}, and the VM {'runs on' if is_stamped(disk, 5) else 'is stopped'}"
            )
    finally:
        os.close(server)


run(check)
