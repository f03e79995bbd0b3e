"""A VM that was enrolled as it ran gets a DIMM, and so can't move. `ferry vm show` does not say so, and a dry run says that it fits.

With `disk` its disk's file is replaced instead. With `nodes` it has an old machine type and a NUMA node of an odd size,
which every destination refuses. Breaks P150, and large-vms.md ("`ferry vm show` says so"). With `control` none of this is so.
"""

import sys
import time

from enrolled_rig import CONTROL, boot_plain, new_disk, real_fleet
from fleet import until
from libvirt_rig import run

from tests.integration.rigs.real_vms import STORAGE

DIMM = "<memory model='dimm'><target><size unit='MiB'>512</size><node>0</node></target></memory>"


def check():
    fleet = real_fleet()
    is_odd = "nodes" in sys.argv and not CONTROL
    cell = lambda n, mib: f"<cell id='{n}' cpus='{n}' memory='{mib}' unit='MiB'/>"
    more = f"<cpu><numa>{cell(0, 96 + is_odd)}{cell(1, 96)}</numa></cpu>"
    more += "<maxMemory slots='4' unit='GiB'>4</maxMemory>"
    shape = {"mib": 192 + is_odd, "vcpus": 2, "machine": "pc-q35-4.2" if is_odd else "q35"}
    vm = boot_plain(fleet, more=more, devices=new_disk("data"), **shape)
    until(lambda: vm.name in fleet.ferry("enrol all --dry-run").stdout, "the census", 60)
    if fleet.ferry("enrol all").returncode != 0:
        assert is_odd
        return None
    time.sleep(5)
    if "disk" in sys.argv and not CONTROL:
        new_disk("restored")
        (STORAGE / "restored").rename(STORAGE / "data")
    elif not (CONTROL or is_odd):
        (STORAGE / "dimm.xml").write_text(DIMM)
        assert vm.virsh("attach-device", STORAGE / "dimm.xml", "--live") == ""
    time.sleep(25)  # Ferry looks at a domain every 10 s
    if "unmovable" in fleet.vm(vm.name) or fleet.ferry("evacuate r0h0 --dry-run").returncode != 0:
        assert not CONTROL
        return None
    fleet.submit({"kind": "evacuate", "hosts": ["r0h0"]})
    refused = lambda: fleet.moves("&state=aborted")
    until(lambda: fleet.moves("&state=completed") or refused(), "a move to end", 60)
    if refused():
        return f"the VM was shown as movable, and the dry run fitted, but: {refused()[0]['reason']}"


run(check)
