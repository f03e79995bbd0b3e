"""A running VM is reverted, with `--running`, to a snapshot that was taken while it was off. The revert ends the VM and fails.

Its size, 64 MB, is no whole number of MiB. Ferry then says that the VM was ended "as for `virsh destroy`".
Breaks hypervisor.md's row on `snapshot-revert`, and Q56. With `control` its size is 64 MiB, and it runs on.
Cause: is_like_its_snapshot compares the sizes as text. libvirt rounds a running domain's up, but not that of such a snapshot.
"""

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until, within
from small_vms import CONTROL, Rack, one_line


def check():
    host = (rack := Rack()).all[0]
    virsh = host.libvirt.virsh
    rack.launch(domain_xml("web", 32, 1, devices=new_disk("web", "qcow2")), host)
    assert virsh("destroy", "web") == ""
    until(lambda: rack.shown("web")[0] == "shut_down", "its end", 30)
    assert virsh("setmaxmem", "web", "64MiB" if CONTROL else "64MB", "--config") == ""
    assert virsh("snapshot-create-as", "web", "cold") == ""
    done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
    assert done.returncode == 0 and virsh("start", "web") == "", done.text
    until(lambda: rack.shown("web")[0] == "running", "its start", 30)
    said = virsh("snapshot-revert", "web", "cold", "--running", "--force")
    if (state := virsh("domstate", "web")) != "running":
        within(15, lambda: rack.shown("web")[0] != "running")
        return (
            f"the revert left the VM {state}: {one_line(said)[:220]}. "
            f"Ferry shows {rack.shown('web')}"
        )


run(check)
