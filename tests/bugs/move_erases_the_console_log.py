"""A VM's serial port is logged to a file on the shared storage. A move erases all that it has logged, even a move that is aborted.

With `control` the XML says append='on', which is not libvirt's default.
Cause: Domain::start() (src/programs/qemu/domain/domain.cc) starts the destination's copy as a new domain, and libvirt then truncates the file.
"""

from libvirt_rig import *

# Prints "OK" on the second serial port, and halts.
PRINTS = boot_sector("baf802 b04fee b04bee f4 ebfd")


def check():
    bed, log = LinuxAgents(), STORAGE / "console.log"
    append = " append='on'" if "control" in sys.argv else ""
    port = f"<serial type='file'><source path='{log}'{append}/></serial>"
    vm = bed.create_tiny(devices=disk_xml(system_disk(PRINTS)) + port)
    until(lambda: b"OK" in log.read_bytes(), "the VM to print", 60)
    move = bed.prepare(vm, mode=MODE.upper())
    for host in (move.source, move.destination):
        move.tell(host, "ABORT")
    assert result_of(move)[0] == "ABORTED" and vm.virsh("domstate") == "running"
    if b"OK" not in log.read_bytes():
        return "a move that was aborted before the VM stopped has erased its console's log"


run(check)
