"""Just after a VM's move, an external snapshot is taken and at once rolled back by `virsh define`. Ferry overwrites that definition.

With `late` that is done 20 s later, to a VM that got another snapshot just after its move.
With `control` this is done 10 s after the move.
"""

import sys
import time
from pathlib import Path

from enrolled_rig import CONTROL
from fleet import MODE, within
from libvirt_rig import result_of, run, system_disk
from small_vms import IDLES

from tests.integration.rigs.real_vms import LinuxAgents, STORAGE
from tests.lab.linux.domain import disk_xml


def check():
    bed, base = LinuxAgents(), system_disk(IDLES)
    bed.virsh_shows(vm := bed.create_tiny(nic=True, devices=disk_xml(base)))
    disk_in = lambda *how: vm.virsh("domblklist", *how).split()[-1]
    (xml := STORAGE / "rollback.xml").write_text(
        vm.virsh("dumpxml", "--inactive", "--security-info")
    )
    assert result_of(bed.move(vm, mode=MODE.upper()))[0] == "COMPLETED"
    bed.virsh_shows(vm)
    if CONTROL:
        time.sleep(10)
    if "late" in sys.argv:  # A snapshot that libvirt keeps holds the window open for ever.
        vm.virsh("snapshot-create-as", "first", "--disk-only")
        time.sleep(20)
        xml.write_text(vm.virsh("dumpxml", "--inactive", "--security-info"))
    wanted = disk_in("--inactive")
    said = vm.host.libvirt.virsh(f"snapshot-create-as {vm.name} trial --disk-only; define {xml}")
    assert "error" not in said and disk_in() != wanted, said
    if within(12, lambda: disk_in("--inactive") != wanted):
        return f"the VM was defined with {Path(wanted).name}, and now is with {Path(disk_in('--inactive')).name}"


run(check)
