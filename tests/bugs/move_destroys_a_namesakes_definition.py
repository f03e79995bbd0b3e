"""A VM is moved to a host that keeps another domain of the same name, with another UUID, which is off.
That domain is undefined without a word, and its UEFI variables are overwritten with the newcomer's.

With `control` the newcomer has another name. With `virsh`, libvirt alone runs and moves it, and refuses.
"""

import sys
import time

from fleet import until
from libvirt_rig import run
from small_vms import CONTROL, Rack, UEFI, new_disk

from tests.lab.linux.domain import domain_xml


def check():
    rack = Rack()
    a, b = rack.all
    domain = lambda name, disk: domain_xml(
        name,
        128,
        1,
        UEFI.format(f"/var/lib/libvirt/qemu/nvram/{name}_VARS.fd"),
        disk=new_disk(disk),
    )
    rack.launch(domain("web", "old"), b)
    rack.remove("web")  # which leaves its definition and its disks, so that it can be started later
    until(lambda: b.libvirt.domains() == {"web": "shut off"}, "the old domain to be off", 30)
    uuid = b.libvirt.virsh("domuuid", "web")
    variables, mark = (
        b.libvirt.folder / "var/lib/libvirt/qemu/nvram/web_VARS.fd",
        b"the old VM's own keys",
    )
    with open(variables, "r+b") as file:
        file.seek(0xD000)
        file.write(mark)

    name = "other" if CONTROL else "web"
    if "virsh" in sys.argv:
        assert not a.libvirt.virsh("create", rack.file(domain(name, "new")))
        refusal = a.libvirt.virsh(
            "migrate", "--live", "--unsafe", name, b.libvirt.uri, f"tcp://{b.place.address}"
        )
    else:
        rack.launch(domain(name, "new"), a)
        refusal = rack.shift(name, b)
    print("refusal:", refusal, file=sys.stderr)
    time.sleep(2)
    lost = ["its definition"] * (uuid not in b.libvirt.virsh("list", "--all", "--uuid"))
    lost += ["its UEFI variables"] * (mark not in variables.read_bytes())
    if lost:
        return f"the move of a namesake has cost another domain of the destination {' and '.join(lost)}"


run(check)
