"""A QEMU that libvirt did not start has 896 MiB, of which 768 are a DIMM. Ferry counts 128, and gives the rest to a guest.

With `default` it has no `-m`, and so 128 MiB. Ferry counts its whole buffer for translated code, and the host takes no guest.
With `control` all its memory is in `-m`.
"""

import sys

from fleet import until, within
from libvirt_rig import run
from small_vms import CONTROL, Rack

from tests.lab import sandbox, system

DIMM = "-m 128,slots=2,maxmem=4G -object memory-backend-ram,id=m,size=768M -device pc-dimm,memdev=m"


def check():
    host = (rack := Rack()).all[0]
    mib, memory = (128, "") if "default" in sys.argv else (896, DIMM)
    words = "-accel tcg -nodefaults -display none " + (f"-m {mib}" if CONTROL else memory)
    host.spawn([system.tool("qemu-system-x86_64"), *words.split()], sandbox.ROOT / "qemu.log")
    listed = lambda: rack.get(f"hosts/{host.name}").get("unknown_domains")
    until(listed, "its host to list it", 60)
    within(3, lambda: listed()[0]["memory_mib"] > 800)
    request = {"id": "web", "host": host.name, "memory_mib": 256}
    status = rack.call("POST", "/v1/vms", request)[0]
    if (status == 201) != (mib + 256 <= 1024):
        return f"a VM of {mib} MiB is shown as {listed()}; a guest of 256 in 1024 gets {status}"


run(check)
