"""A QEMU that libvirt did not start has most of a host's memory, and Ferry gives that memory to a guest."""

from fleet import until
from libvirt_rig import run
from small_vms import Rack

from tests.lab import sandbox, system


def check():
    host = (rack := Rack()).all[0]
    words = "-accel tcg -m 900 -nodefaults -display none"
    host.spawn([system.tool("qemu-system-x86_64"), *words.split()], sandbox.ROOT / "qemu.log")
    until(lambda: rack.get(f"hosts/{host.name}").get("unknown_domains"), "its host to list it", 60)
    request = {"id": "web", "host": host.name, "memory_mib": 256}
    if "no room" not in str(answer := rack.call("POST", "/v1/vms", request)):
        return f"a host of 1024 MiB with a VM of 900 took a guest of 256: {answer[0]}"


run(check)
