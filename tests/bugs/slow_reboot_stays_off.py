"""A guest takes over 5 minutes to shut down for `virsh reboot`. It is moved meanwhile, and stays off.

This takes six minutes. The guest powers off at a key. With `control` it is not moved, and reboots.
"""

import time

from enrolled_rig import CONTROL
from fleet import until, within
from libvirt_rig import boot_sector, run
from small_vms import Rack, new_disk
from vm_scenes import say

from tests.integration.rigs.real_vms import LinuxVm
from tests.lab.linux.domain import domain_xml

# Prints R, waits for a key, and powers off.
SECTOR = boot_sector("fb b052 baf803 ee 30e4 cd16 ba0406 b80020 ef f4 ebfd")


def check():
    rack = Rack()
    a, b = rack.all
    rack.launch(domain_xml("web", 32, 1, disk=new_disk("web", SECTOR)), a)
    boots = lambda: LinuxVm({"vm": "web"}, {}, a).console().count("R")
    until(boots, "the guest to boot", 60)
    assert a.libvirt.virsh("reboot", "web", "--mode", "acpi") == ""
    time.sleep(305)
    if not CONTROL:
        say(rack.get("vms/web").get("unmovable"), rack.shift("web", b), rack.shown("web"), boots())
    time.sleep(3)
    assert rack.hosts[rack.shown("web")[1]].libvirt.virsh("send-key", "web", "KEY_A") == ""
    if not within(20, lambda: boots() > 1):
        return f"a VM that was told to reboot has stayed off: {rack.shown('web')}"


run(check)
