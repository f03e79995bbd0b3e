"""A VM whose processor has `svm` moves in hybrid mode by default, though not all of its writes can be seen.

This runs under QEMU's emulation, where no write is missed: it shows only the choice of the mode. With `control` the VM lacks `svm`.
"""

import json

from enrolled_rig import CONTROL
from libvirt_rig import run
from small_vms import Rack, cpu_with_no_log, new_disk
from vm_scenes import say

from tests.lab.linux.domain import domain_xml


def check():
    rack = Rack(flags={"default-mode": None})
    a, b = rack.all
    cpu = cpu_with_no_log(32, svm="disable" if CONTROL else "require")
    rack.launch(domain_xml("web", 32, 2, disk=new_disk("web"), more=cpu), a)
    ask = {
        "execute": "qom-get",
        "arguments": {"path": "/machine/unattached/device[0]", "property": "svm"},
    }
    has_svm = json.loads(a.libvirt.virsh("qemu-monitor-command", "web", json.dumps(ask)))["return"]
    assert has_svm != CONTROL and not rack.shift("web", b)
    say(moves := rack.get("migrations?vm=web"))
    if has_svm and '"mode": "hybrid"' in json.dumps(moves):
        return "a VM whose processor has svm moved in hybrid mode, though nobody named a mode"


run(check)
