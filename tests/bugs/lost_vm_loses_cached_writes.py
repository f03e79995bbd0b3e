"""A split VM writes to a qcow2 disk, and is then lost. Its deletion kills its frozen QEMU, and the write is gone.

With `control` its source lives, and the VM is deleted once it has arrived.
"""

import subprocess

from enrolled_rig import CONTROL
from libvirt_rig import LinuxAgents, boot_sector, result_of, run, until
from small_vms import new_disk

from tests.lab import system
from tests.lab.linux.domain import disk_xml

# Prints "r", waits for a key, writes a sector that begins with 1 at 1 GiB of its disk, and prints "w".
CODE = "31c0 8ed8 8ec0 fb b072 baf803 ee 31c0 cd16 c606008001 b80043 ba8000 be807c cd13 b077 baf803 ee f4 ebfd"
SECTOR = boot_sector(
    bytes.fromhex(CODE).ljust(128, b"\0").hex() + "1000 0100 0080 0000 0000200000000000"
)


def check():
    bed, disk = LinuxAgents(hold=["half"], hosts_per_rack=2), new_disk("web", SECTOR, "qcow2")
    system.run("qemu-img", "resize", disk, "2G")
    vm = bed.create_tiny(machine="pc", devices=disk_xml(disk, "hda", "qcow2"))
    until(lambda: vm.console().endswith("r"), "the guest to boot", 60)
    move = bed.move(vm)
    bed.reach("half")
    until(lambda: vm.name in bed.b.libvirt.domains("--persistent"), "its definition", 60)
    assert vm.virsh("send-key", "KEY_A", on=bed.b) == ""
    until(lambda: vm.console().endswith("w"), "the guest's write", 60)
    if CONTROL:
        bed.release()
        assert result_of(move)[0] == "COMPLETED"
    else:
        bed.a.power_off()
        move.tell(bed.b, "SOURCE_DEAD")
        assert move.outcome(bed.b)["result"] == "LOST"
    bed.b.ask({"remove": [{"vm": vm.name, "generation": 2}]})
    until(lambda: bed.b.libvirt.domains()[vm.name] == "shut off", "its end", 30)
    read = subprocess.check_output(["qemu-io", "-r", "-c", "read -v 1G 1", disk], text=True)
    if (found := read.split()[1]) != "01":
        return f"the guest wrote 01 before it was lost, and its disk now has {found}"


run(check)
