"""Reads of the shared storage fail for a moment as a VM with two qcow2 disks is handed over. QEMU reopens each image then, and drops one that it can't read.

The source's QEMU then aborts at the VM's next write. With `arrival` there is one disk, and only the destination's reads fail: the move completes, with a dead disk.
The VM may be `enrolled` as it ran, or `suspended`. With `late` only QEMU's own reads fail, as if the fault began just after Ferry had looked.
Breaks P10 and Q3. With `control` nothing fails.
"""

import subprocess
import sys

from faulty_storage import Storage
from fleet import MODE, until, within
from libvirt_rig import STORAGE, LinuxAgents, disk_xml, result_of, run, stamper

from tests.integration.test_running_domains import await_movable, boot_plain, enrol

ARRIVAL, ENROLLED = "arrival" in sys.argv, "enrolled" in sys.argv
DISKS = ["vda"] if ARRIVAL else ["vda", "vdb"]
USED = DISKS[-1]


def make_disks(storage):
    (raw := STORAGE / "raw").write_bytes(stamper().ljust(1 << 20, b"\0"))
    xml = ""
    for name in DISKS:
        subprocess.run(["qemu-img", "convert", "-Oqcow2", raw, storage.behind / name], check=True)
        (storage.behind / name).chmod(0o666)
        boot = "<boot order='1'/>" if name == USED and not ENROLLED else ""
        xml += disk_xml(storage.folder / name, name, "qcow2", boot)
    return xml.replace("type='qcow2'", "type='qcow2' cache='none'")


def check():
    storage = Storage(STORAGE / "shared")
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    if ENROLLED:
        vm = boot_plain(bed, loads=(), devices=make_disks(storage))
        write = f"dd if=/dev/urandom of=/dev/{USED} bs=512 count=1 oflag=direct"
        vm.shell(f"while :; do {write}; sleep 0.1; done </dev/null >/dev/null 2>&1 &")
        vm = await_movable(enrol(bed, vm))
    else:
        vm = bed.create_tiny(devices=make_disks(storage))

    def why_stopped():
        guests = bed.a.ask()["guests"]
        return "".join(guest.get("condition", {}).get("reason", "") for guest in guests)

    is_beyond_help = lambda: "QEMU has dropped a disk" in why_stopped()

    def writes():
        before = (storage.behind / USED).read_bytes()
        return within(
            60, lambda: (storage.behind / USED).read_bytes() != before or is_beyond_help()
        )

    assert writes() and writes()
    if "suspended" in sys.argv:
        assert vm.virsh("suspend") == ""
        until(lambda: vm.condition().get("suspended"), "Ferry to hear of the suspension", 60)
    move = bed.move(vm, mode="POSTCOPY" if ENROLLED else MODE.upper())
    bed.reach("handover")
    failing = [] if "control" in sys.argv else [bed.b] if ARRIVAL else [bed.a, bed.b]
    storage.spoil("fail", failing, "read", "qemu-system" if "late" in sys.argv else "")
    bed.release()
    if bed.a in failing:
        within(60, lambda: " read" in why_stopped() or not vm.state(bed.a))
    else:
        move.outcome(bed.a)
    storage.heal()
    result = result_of(move)
    if "suspended" in sys.argv:
        until(lambda: vm.virsh("domstate") != "pmsuspended", "the VM to be back", 60)
        vm.virsh("resume", timeout_s=60)
    if not (writes() and writes()):
        return f"the storage is back, but the VM writes nothing. Its move ended as {result}, and it is {vm.state(vm.host) or 'gone'}"
    if is_beyond_help():
        return f"the VM stays stopped: {why_stopped()}"
    if failing:
        until(lambda: vm.state(bed.a) == "RUNNING" and not vm.state(bed.b), "the abort's end", 60)
        result = result_of(bed.move(await_movable(vm), mode=move.spec["mode"]))
        if result[0] != "COMPLETED" or not writes():
            return f"the VM's next move ended as {result}, or left it unable to write"


run(check)
