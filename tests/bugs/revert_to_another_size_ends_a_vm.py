"""A running VM is reverted to a snapshot from before its memory was resized. The revert ends the VM, and then fails. The guide says that a revert works.

ferry-emulator refuses the new QEMU for its size, but only after libvirt has ended the old one.
Breaks hypervisor.md's row on `snapshot-revert`. With `control` the size stays the same.
With `off` the reverted VM is then destroyed, and must not start without an enrolment.
"""

import sys
from pathlib import Path

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until
from small_vms import CONTROL, Rack, one_line


def check():
    rack = Rack()
    host = rack.all[0]
    virsh = host.libvirt.virsh
    await_state = lambda state: until(
        lambda: rack.shown("web")[0] == state, f"it to be {state}", 30
    )
    rack.launch(domain_xml("web", 32, 1, devices=new_disk("web", "qcow2")), host)
    assert virsh("snapshot-create-as", "web", "before") + virsh("destroy", "web") == ""
    await_state("shut_down")
    assert virsh("setmaxmem", "web", "32M" if CONTROL else "64M", "--config") == ""
    done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
    assert done.returncode == 0 and virsh("start", "web") == "", done.text
    await_state("running")
    assert virsh("snapshot-create-as", "web", "after") == ""
    for snapshot in "before", "after", "before":
        said = virsh("snapshot-revert", "web", snapshot)
        await_state("running" if CONTROL else "shut_down")
        if (state := virsh("domstate", "web")) != "running":
            return f"the revert left the VM {state}: {one_line(said)[:220]}"
    if "off" in sys.argv:
        assert virsh("destroy", "web") == ""
        sockets = Path(f"/proc/{host.process.pid}/net/unix")
        until(lambda: "+own-ram" not in sockets.read_text(), "its keeper to end", 30)
        return "Ferry's domain" not in virsh("start", "web") and "it started without an enrolment"
    assert virsh("snapshot-delete", "web", "before", "--children") == ""
    if not CONTROL:
        until(
            lambda: rack.get(f"hosts/{host.name}").get("unknown_domains"), "its host to list it", 60
        )
        assert (done := rack.ferry(f"enrol {host.name}")).returncode == 0, done.text
    await_state("running")


run(check)
