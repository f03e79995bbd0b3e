"""A host is called safe to reboot, and is patched, while it runs a QEMU that its libvirt did not start.

With `control` libvirt starts the same guest, and the host is left alone.
"""

import time

from enrolled_rig import CONTROL
from fleet import shell_script, within
from libvirt_rig import is_stamped, run, stamper
from small_vms import Rack, new_disk, one_line
from vm_scenes import say

from tests.lab import sandbox, system
from tests.lab.linux.domain import domain_xml


def check():
    patched = sandbox.ROOT / "patched"
    patch = shell_script("patch", f'echo $1 >>{patched}; echo "ferry: no reboot is pending"')
    rack = Rack(flags={"patch-command": patch})
    host, disk = rack.all[0], new_disk("web", stamper())
    if CONTROL:
        assert not host.libvirt.virsh("create", rack.file(domain_xml("web", 32, 1, disk=disk)))
    else:
        words = (
            f"-name web -accel tcg -m 32 -nodefaults -display none -drive file={disk},format=raw"
        )
        host.spawn([system.tool("qemu-system-x86_64"), *words.split()], sandbox.ROOT / "qemu.log")
    assert is_stamped(disk, 30)
    time.sleep(3)
    say(rack.ferry(f"evacuate {host.name} --timeout 20").text)
    answer = rack.ferry(f"host safe-to-reboot {host.name}")
    say(answer.text, rack.ferry(f"host uncordon {host.name}").text)
    say(rack.call("POST", "/v1/jobs", {"kind": "rolling", "hosts": [host.name]}))
    was_patched = bool(within(15, patched.exists))
    assert is_stamped(disk, 10)
    if answer.returncode == 0 or was_patched:
        return f"a VM runs there, and Ferry says '{one_line(answer.text)}' (patched: {was_patched})"


run(check)
