"""A VM that has a snapshot is given more memory in its definition, and is destroyed and started. It then runs outside Ferry.

Nothing was reverted, and nothing has enrolled it or checked that its host has room. Ferry shows it as `shut_down`, "for a snapshot or a revert".
Breaks P97 and Q56. With `control` it has no snapshot, and the start is refused.
Cause: find_successor takes any quick start of a domain with snapshots for a revert, and own_ram then lets that QEMU run without an image.
"""

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until
from small_vms import CONTROL, Rack


def check():
    host = (rack := Rack()).all[0]
    virsh = host.libvirt.virsh
    for name in [f"web{number}" for number in range(6)]:  # ferry-qemu may look in between
        rack.launch(domain_xml(name, 32, 1, devices=new_disk(name, "qcow2")), host)
        assert CONTROL or virsh("snapshot-create-as", name, "nightly") == ""
        assert virsh("setmaxmem", name, "2G", "--config") == ""
        virsh(f"destroy {name}; start {name}")
        until(lambda: rack.shown(name)[0] != "running", "its end", 30)
        if virsh("domstate", name) == "running":
            return f"{name} runs with 2 GiB on a host of 1, and Ferry shows {rack.shown(name)}"


run(check)
