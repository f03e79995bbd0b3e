"""A read of an idle, read-only qcow2 disk fails as QEMU takes it back after an abort. The VM, which uses only its sound raw disk, never runs again.

Only QEMU's reads fail, as if the fault began just after Ferry had looked. With `outage` all reads fail, and stay so. With `control` only the destination's fail.
With `first` the idle disk comes first, so that QEMU has yet to take the other back when it fails.
"""

import sys
import time

from faulty_storage import Storage
from fleet import MODE
from libvirt_rig import (
    STORAGE,
    LinuxAgents,
    disk_xml,
    is_stamped,
    run,
    stamper,
    system,
    system_disk,
)


def check():
    storage = Storage(STORAGE / "shared")
    system.run("qemu-img", "create", "-qf", "qcow2", storage.behind / "idle", "8M")
    (storage.behind / "idle").chmod(0o666)
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    busy = system_disk(stamper())
    if "first" in sys.argv:
        disks = disk_xml(storage.folder / "idle", "vda", "qcow2", "<readonly/>")
        disks += disk_xml(busy, "vdb", "raw", "<boot order='1'/>")
    else:
        disks = disk_xml(busy) + disk_xml(storage.folder / "idle", "vdb", "qcow2", "<readonly/>")
    vm = bed.create_tiny(devices=disks)
    assert is_stamped(busy)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    hosts = [bed.b] if "control" in sys.argv else [bed.a, bed.b]
    storage.spoil("fail", hosts, "read", "" if "outage" in sys.argv else "qemu-system")
    other = busy.with_name("aside")
    busy.rename(other)  # so that any release's destination refuses
    bed.release()
    assert move.outcome(bed.b)["result"] == "ABORTED"
    other.rename(busy)
    time.sleep(5)
    if "outage" not in sys.argv:
        storage.heal()
    if not (is_stamped(busy, 15) and is_stamped(busy, 15)):
        return f"the VM does not run on: {vm.state(bed.a)}: {vm.condition().get('reason')}"


run(check)
