"""A VM that has a snapshot is given NUMA nodes in its definition, and is destroyed and started. It then runs outside Ferry.

With `size` it is given back the memory that it had at an old snapshot, though its host no longer has room for that.
Nothing was reverted, yet Ferry shows it as `shut_down`, "for a snapshot or a revert".
Breaks P97 and Q56. With `control` it has no snapshot, and the start is refused.
Cause: is_like_its_snapshot takes a start for a revert if any snapshot has the same total of memory and the same emulator.
"""

import re
import sys

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until
from small_vms import CONTROL, Rack

SIZE = "size" in sys.argv
NODES = (
    "<cpu><numa><cell id='0' cpus='0' memory='16' unit='MiB'/>"
    "<cell id='1' memory='16' unit='MiB'/></numa></cpu>"
)


def check():
    host = (rack := Rack()).all[0]
    virsh = host.libvirt.virsh
    for name in [f"web{number}" for number in range(3)]:  # ferry-qemu may look in between
        disk = new_disk(name, "qcow2")
        rack.launch(domain_xml(name, 512 if SIZE else 32, 1, devices=disk), host)
        assert CONTROL or virsh("snapshot-create-as", name, "nightly") == ""
        if SIZE:
            assert virsh("destroy", name) + virsh("setmaxmem", name, "32M", "--config") == ""
            until(lambda: rack.shown(name)[0] == "shut_down", "its end", 30)
            done = rack.ferry(f"vm enrol {name} --host {host.name} --libvirt {host.libvirt.uri}")
            assert done.returncode == 0 and virsh("start", name) == "", done.text
            until(lambda: rack.shown(name)[0] == "running", "its start", 30)
            rack.boot(f"beside-{name}", host.name, 640, pattern="idle", zero_percent=99)
            assert virsh("setmaxmem", name, "512M", "--config") == ""
        else:
            xml = virsh("dumpxml", "--inactive", name)
            xml = re.sub("<cpu [^>]*/>|<cpu .*?</cpu>", "", xml, flags=re.DOTALL)
            assert virsh("define", rack.file(xml.replace("<features>", NODES + "<features>"))) == ""
        virsh(f"destroy {name}; start {name}")
        until(lambda: rack.shown(name)[0] != "running", "its end", 30)
        if virsh("domstate", name) == "running":
            what = "512 MiB beside 640 on a host of 1024" if SIZE else "its new nodes"
            return f"{name} runs with {what}, and Ferry shows {rack.shown(name)}"
        if SIZE:
            rack.remove(f"beside-{name}")


run(check)
