"""A real VM is moved to a host where two of its disks' paths are swapped. The move completes, and the VM writes to the wrong disks.

Block devices are allowed as disks, and two LUNs often get their names in another order on another host. Here two files
trade names after the source has opened them, which the destination can't tell apart from that. The guest stamps a
sector of its first disk over and over. After the move its stamps land on its second disk, over the data there.

Breaks hypervisor.md:62 ("Every disk, even a read-only one, must be the very file that the source has open ... Otherwise
the move is refused before the VM stops"). It destroys data on disk, and nothing is logged.
Cause: lock_for_mark (src/programs/qemu/files.cc:21) hashes only the guest and its generation, so all of a guest's
disks carry the same mark, and mark_disks (launch.cc:115) accepts any of them in any place. Hash the disk's index too.

    (default)  they trade names before the move, so the source finds them swapped too
    late       they trade names once the source has offered the VM, so only the destination does
    control    the first disk is replaced by a copy
Once the names are right again, the VM must move. src/programs/qemu/disks/disks_test.cc has the same for block devices.
"""

from fleet import *
from tests.integration.rigs.agents import Move
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml

# xor ax,ax; mov ds,ax; mov es,ax; again: inc word [0x7d00]; write this sector to sector 2 of disk 0x80 by int 13h; jmp again
STAMPER = (
    bytes.fromhex("31c0 8ed8 8ec0 ff06007d b80103 bb007c b90200 ba8000 cd13 ebec").ljust(510, b"\0")
    + b"\x55\xaa"
)
LEDGER = b"ledger: must not be overwritten ".ljust(512, b".")


def check():
    bed = LinuxAgents()
    first, second = STORAGE / "system", STORAGE / "data"
    first.write_bytes(STAMPER.ljust(1 << 20, b"\0"))
    second.write_bytes(LEDGER * 2048)
    system_disk, data_disk = os.open(first, os.O_RDONLY), os.open(second, os.O_RDONLY)
    stamp = lambda disk: os.pread(disk, 512, 512)
    disks = disk_xml(first) + disk_xml(second, "vdb")
    vm = bed.create_tiny(devices=disks)
    until(lambda: any(stamp(system_disk)), "the guest to write", 90)
    assert stamp(data_disk) == LEDGER

    other = second
    if "control" in sys.argv:
        (other := STORAGE / "copy").write_bytes(first.read_bytes())

    def swap():
        first.rename(STORAGE / "aside")
        other.rename(first)
        (STORAGE / "aside").rename(other)

    move = Move(bed, vm, bed.b, mode=MODE.upper())
    if "late" in sys.argv:
        move.order(bed.a)
        assert vm.offered_domain()
    swap()
    move.begin()
    outcome = move.outcome(bed.a)
    if within(5 if outcome["result"] == "COMPLETED" else 0, lambda: stamp(data_disk) != LEDGER):
        return f"the move is {outcome['result']}, and the guest's writes to its system disk now overwrite its data disk"
    assert outcome["result"] == "ABORTED" and "has been replaced" in outcome["reason"], outcome
    assert not move.lines("committed")

    swap()
    assert bed.move(vm, to=bed.c, mode=MODE.upper()).outcome(bed.a)["result"] == "COMPLETED"
    last = stamp(system_disk)
    until(lambda: stamp(system_disk) != last, "the guest to write again", 90)
    assert stamp(data_disk) == LEDGER


image.build()
main(check)
