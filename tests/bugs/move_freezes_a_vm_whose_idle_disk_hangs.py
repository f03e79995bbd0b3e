"""The storage of a VM's idle disk hangs, and the VM runs on. A try to move it then freezes the whole VM until that storage is back.

The move is aborted, but its query still waits for the storage with QEMU's global lock held. The VM may be `enrolled` as it ran.
Breaks Q3 and P35: a guest whose move is given up runs on at its source. With `control` there is no move.
"""

import sys
import time

from faulty_storage import Storage
from libvirt_rig import STORAGE, LinuxAgents, disk_xml, is_stamped, run, stamper, system_disk

from tests.integration.test_running_domains import await_movable, boot_plain, enrol


def check():
    storage = Storage(STORAGE / "shared")
    (storage.behind / "idle").write_bytes(bytes(1 << 20))
    (storage.behind / "idle").chmod(0o666)
    bed = LinuxAgents(hosts_per_rack=2)
    disks = disk_xml(busy := system_disk(stamper())) + disk_xml(storage.folder / "idle", "vdb")
    if "enrolled" in sys.argv:
        busy.chmod(0o666)
        vm = boot_plain(bed, loads=(), devices=disks)
        write = "dd if=/dev/urandom of=/dev/vda bs=512 seek=1 count=1 oflag=direct"
        vm.shell(f"while :; do {write}; sleep 0.1; done </dev/null >/dev/null 2>&1 &")
        vm = enrol(bed, vm)
    else:
        vm = bed.create_tiny(devices=disks)
    assert is_stamped(busy) and await_movable(vm)
    time.sleep(3)  # Ferry asks QEMU for its files once, within a second of the start
    storage.spoil("hang", [bed.a], "getattr open read write fsync")
    try:
        assert is_stamped(busy)
        reason = "control" in sys.argv or bed.refusal_of(vm)
        if not (is_stamped(busy, 60) and is_stamped(busy, 60)):
            return f"its move was aborted ({reason}), and the VM makes no write to its sound disk"
        print(reason, file=sys.stderr)
    finally:
        storage.heal()


run(check)
