"""A running domain of the machine type pc-i440fx-2.3 is enrolled. Each move then stops it, and fails.

Cause: Blocks::make_stream() always wrote a configuration section and a footer, which QEMU turns off for that type.
Its Linux must arrive, and go on answering. QEMU 10 has no such type, so there this moves its oldest.
"""

import re

from enrolled_rig import boot_plain, enrol, new_disk, real_fleet
from fleet import main, until

from tests.lab import system
from tests.lab.linux import image


def oldest_type():
    listed = re.findall(r"pc-i440fx-(\d+)\.(\d+)", system.run("qemu-system-x86_64", "-M", "help"))
    return "pc-i440fx-%d.%d" % min(v for a, b in listed if (v := (int(a), int(b))) >= (2, 3))


def check():
    fleet, machine = real_fleet(), oldest_type()
    vm = boot_plain(fleet, loads=["disk"], machine=machine, devices=new_disk("web"))
    assert machine in vm.virsh("dumpxml")
    enrol(fleet, vm).serve()
    fleet.submit({"kind": "migrate", "vm": vm.name, "destination": fleet.b.name})
    has_ended = lambda: [m for m in fleet.moves() if m["state"] in ("completed", "aborted", "lost")]
    if (move := until(has_ended, "its move to end", 120)[0])["state"] != "completed":
        return f"the move of a {machine} is {move['state']}: {move.get('reason')}"
    vm.runs_on()
    vm.client.stop()
    vm.client.read_back()
    assert not vm.client.errors


image.build()
main(check)
