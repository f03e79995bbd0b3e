"""A backup script repeats `virsh snapshot-create-as --disk-only` on a move's destination until it succeeds.

It succeeds after the VM runs there, but before Ferry defines it. The definition then names the disk beneath the overlay,
so the VM's next start has lost every write since. The disk is a `network` disk, or a `volume`, or a `file`, which Ferry mends.
With `slowly` each try is a virsh of its own. With `control` the script begins once the VM is defined.
"""

import subprocess
import sys
import time

from enrolled_rig import CONTROL
from fleet import until, within
from libvirt_rig import is_stamped, run, stamper
from small_vms import Rack, new_disk
from vm_scenes import say

from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux.domain import domain_xml


def check():
    rack = Rack(devices="disk:network,disk:volume")
    (a, b), base, overlay = rack.all, new_disk("web", stamper()), STORAGE / "overlay"
    if "volume" in sys.argv:
        kind, source = "volume", f"<source pool='vms' volume='{base.name}'/>"
        for host in rack.all:
            host.libvirt.load_driver("storage")
            assert not host.libvirt.virsh("pool-create-as", "vms", "dir", "--target", STORAGE)
        time.sleep(3)
    elif "file" in sys.argv:
        kind, source = "file", f"<source file='{base}'/>"
    else:
        subprocess.Popen(
            [
                "qemu-nbd",
                "-f",
                "raw",
                "--persistent",
                "--shared=8",
                "-k",
                nbd := STORAGE / "nbd",
                base,
            ]
        )
        until(nbd.exists, "the storage", 10)
        kind, source = (
            "network",
            f"<source protocol='nbd'><host transport='unix' socket='{nbd}'/></source>",
        )
    disk = f"<disk type='{kind}'><driver name='qemu' type='raw'/>{source}<target dev='vda'/></disk>"
    rack.launch(domain_xml("web", 32, 1, devices=disk), a)
    assert is_stamped(base, 30)
    moving = rack.ferry(f"migrate web --to {b.name} --timeout 40", wait=False)
    if CONTROL:
        until(lambda: "web" in b.libvirt.domains("--persistent"), "its definition", 40)
    line = f"snapshot-create-as web --disk-only --no-metadata --diskspec vda,snapshot=external,file={overlay}"
    tries = 1 if "slowly" in sys.argv else 200  # on one connection
    until(
        lambda: (b.libvirt.virsh(";".join([line] * tries)), overlay.exists())[1], "the snapshot", 40
    )
    assert moving.wait() == 0 and is_stamped_in(overlay) and not is_stamped(base, 1)
    until(lambda: "web" in b.libvirt.domains("--persistent"), "its definition", 40)
    defined = lambda: b.libvirt.virsh("dumpxml", "web", "--inactive")
    if within(15, lambda: str(overlay) in defined()):
        return None
    say(rack.get("vms/web").get("unmovable"), rack.concerns())
    rack.remove("web")
    assert (
        done := rack.ferry(f"vm enrol web --host {b.name} --libvirt {b.libvirt.uri}")
    ).returncode == 0, done.text
    assert (said := b.libvirt.virsh("start", "web")) == "", said
    assert is_stamped(base, 30)
    return f"the snapshot of a {kind} disk was confirmed, and the VM's next start runs on the disk beneath it, without its later writes"


def is_stamped_in(path):
    before = path.read_bytes()
    return within(10, lambda: path.read_bytes() != before)


run(check)
