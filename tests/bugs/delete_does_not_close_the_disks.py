"""`ferry vm delete` kills QEMU, where `virsh destroy` lets it close its disks.

    bitmap  a qcow2 image's backup bitmap is lost, so no incremental backup can use it
    write   a write that the guest has made and read back, though not flushed, is gone from a qcow2 image
With `enrolled` the VM was enrolled as it ran. With `control` the same VM is ended by `virsh destroy`.
"""

import subprocess
import sys
import time

from enrolled_rig import CONTROL
from fleet import until
from libvirt_rig import boot_sector, run
from small_vms import Rack, new_disk

from tests.integration.rigs.real_vms import LinuxVm
from tests.lab import system
from tests.lab.linux.domain import disk_xml, domain_xml

# Writes a sector that begins with 1 at 1 GiB of its disk, reads it back, prints that digit, and halts.
CODE = "31c0 8ed8 8ec0 fb c606008001 b80043 ba8000 be807c cd13 c606008009 b80042 ba8000 be807c cd13 a00080 0430 baf803 ee f4 ebfd"
SECTOR = boot_sector(
    bytes.fromhex(CODE).ljust(128, b"\0").hex() + "1000 0100 0080 0000 0000200000000000"
)


def check():
    host, disk = (rack := Rack()).all[0], new_disk("web", SECTOR, "qcow2")
    system.run("qemu-img", "resize", disk, "2G")
    drive = disk_xml(disk, "hda", "qcow2").replace("/><source", " cache='none'/><source")
    xml = domain_xml("web", 32, 1, machine="pc", devices=drive)
    if "enrolled" in sys.argv:
        assert (
            host.libvirt.virsh("define", rack.file(xml)) == host.libvirt.virsh("start", "web") == ""
        )
        until(
            lambda: "web" in rack.ferry(f"enrol {host.name} --dry-run").text,
            "the host to list it",
            30,
        )
        assert (done := rack.ferry(f"enrol {host.name}")).returncode == 0, done.text
    else:
        rack.launch(xml, host)
    until(lambda: LinuxVm({"vm": "web"}, {}, host).console().endswith("1"), "the guest's write", 60)
    if "bitmap" in sys.argv:
        assert "error" not in host.libvirt.virsh("checkpoint-create-as", "web", "monday")
    time.sleep(10)
    host.libvirt.virsh("destroy", "web") if CONTROL else rack.remove("web")
    until(lambda: host.libvirt.domains()["web"] == "shut off", "its end", 30)
    ask = lambda *words: subprocess.run(
        [*words, disk], capture_output=True, text=True, check=True
    ).stdout
    if "bitmap" in sys.argv:
        is_lost = "in-use" in (info := ask("qemu-img", "info")) or "monday" not in info
        return (
            is_lost
            and f"libvirt lists the checkpoint '{host.libvirt.virsh('checkpoint-list', 'web', '--name')}', and the disk has no sound bitmap for it"
        )
    if (found := ask("qemu-io", "-r", "-c", "read -v 1G 1").split()[1]) != "01":
        return f"the guest wrote 01 and read it back 10 s before its deletion, and its disk now has {found}"


run(check)
