"""A move's destination has an old definition of the same domain, with autostart and a snapshot. The VM, which had neither, arrives with both.

With `control` the old definition has no snapshot. With `virsh` libvirt moves a plain domain, for comparison.
"""

import sys

from enrolled_rig import CONTROL, new_disk as data_disk
from fleet import within
from libvirt_rig import run
from small_vms import Rack
from vm_scenes import say

from tests.lab.linux.domain import domain_xml


def check():
    (a, b) = (rack := Rack()).all
    uuid, virsh = "<uuid>11111111-2222-3333-4444-555555555555</uuid>", b.libvirt.virsh
    xml = domain_xml("web", 32, 1, more=uuid, devices=data_disk("web", "qcow2"))
    assert virsh("define", rack.file(xml)) == virsh("autostart", "web") == ""
    assert CONTROL or "error" not in virsh("snapshot-create-as", "web", "old")
    if "virsh" in sys.argv:
        assert a.libvirt.virsh("define", rack.file(xml)) == a.libvirt.virsh("start", "web") == ""
        refusal = a.libvirt.virsh(
            "migrate",
            "--live",
            "--unsafe",
            "--persistent",
            "--undefinesource",
            "web",
            b.libvirt.uri,
            f"tcp://{b.place.address}",
        )
    else:
        rack.launch(xml, a)
        refusal = rack.shift("web", b, 15)
    say(refusal)
    if not refusal and not within(
        12, lambda: not b.libvirt.domains("--autostart") and not virsh("snapshot-list", "web")
    ):
        return f"the VM has gained autostart and the snapshot '{virsh('snapshot-list', 'web', '--name')}': {rack.call('GET', '/v1/vms/web')[1].get('unmovable')}"


run(check)
