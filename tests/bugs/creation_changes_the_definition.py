"""`ferry vm create` defines a domain without something that `virsh define` of the same XML keeps.

    optional  a disk, and a CD's source, that have startupPolicy='optional' and are absent at that moment
    metadata  a comment, and text that is only white space, in <metadata>
With `control` the domain is defined and started by virsh.
"""

import sys

from enrolled_rig import CONTROL
from libvirt_rig import run
from small_vms import Rack, new_disk

from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux.domain import domain_xml


def check():
    host = (rack := Rack()).all[0]
    drive = lambda device, file, target: (
        f"<disk type='file' device='{device}'><driver name='qemu' type='raw' cache='none'/>"
        f"<source file='{STORAGE}/{file}' startupPolicy='optional'/><target dev='{target}'/></disk>"
    )
    notes = "<x:y xmlns:x='http://example.com/x'><x:separator> </x:separator><x:q><x:b>two</x:b> <x:b>words</x:b></x:q><!-- note --></x:y>"
    if "metadata" in sys.argv:
        hardware, wanted = {"more": f"<metadata>{notes}</metadata>"}, [
            "<x:separator> </x:separator>",
            "<!-- note -->",
        ]
    else:
        hardware, wanted = {
            "devices": drive("disk", "data", "vdb") + drive("cdrom", "tools.iso", "hdc")
        }, ["/data'", "/tools.iso'"]
    xml = domain_xml("web", 32, 1, machine="pc", disk=new_disk("web"), **hardware)
    if CONTROL:
        assert (
            host.libvirt.virsh("define", rack.file(xml)) == host.libvirt.virsh("start", "web") == ""
        )
    else:
        rack.launch(xml, host)
    if missing := [
        each for each in wanted if each not in host.libvirt.virsh("dumpxml", "web", "--inactive")
    ]:
        return f"the VM's definition lacks {missing}, which its XML had"


run(check)
