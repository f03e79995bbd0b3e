"""A host whose system disk hangs falls silent if it must start `ferry-qemu list-domains` anew.

Breaks P82. Here that program always ends at once, so the agent starts it again and again.
"""

import os

from admitted_rig import within
from fleet import Fleet, main

from tests.lab import system


def check():
    fleet = Fleet(racks=1)
    host = fleet.hosts["r0h1"]
    (disk := host.folder / "usr" / "bin").mkdir(parents=True)
    (disk / "ferry-guest").symlink_to(system.program("ferry-guest"))
    (disk / "ferry-qemu").symlink_to("/bin/false")
    host.flags |= {"guest-program": disk / "ferry-guest", "libvirt": "test:///default"}
    fleet.start()
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    system.syscall("mount", b"hung", os.fsencode(disk), b"fuse", 0, options)
    try:
        if within(15, lambda: not fleet.get("hosts/r0h1")["reachable"]):
            return "r0h1 is unreachable"
    finally:
        os.close(server)


main(check)
