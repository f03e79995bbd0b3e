"""A host whose system disk hangs falls silent as soon as a guest is moved to it. Its healthy guests are then presumed lost, and can't be evacuated.

Breaks P82: "A slow, hung or full disk or log delays no page, and hides no host."

Scene: the folder of `--guest-program` is covered by a FUSE mount that never answers, and a guest is moved to that host. With `create` one is created there,
and with `verify` its own guest is verified. With `other_mount` what hangs is a mount that Ferry does not use, beside the data folder.
`--presume-lost-after-s` is 10. With `control` the disk hangs, but no guest comes.

Cause: Process::spawn (programs/agent/process.cc) waits for the child's exec, on the host's thread. On that thread too, make_confinement
(programs/agent/confinement.cc) calls fstat on every entry of each folder above the agent's own.
"""

import os
import sys
import time

from admitted_rig import CONTROL, runs_on, state_of
from fleet import Fleet, main, within

from tests.lab import system


def check():
    fleet = Fleet(racks=1, flags={"presume-lost-after-s": 10})
    (disk := fleet.hosts["r0h1"].folder / "usr" / "bin").mkdir(parents=True)
    for name in ("ferry-guest", "ferry-verify", "ferry-qemu"):
        (disk / name).symlink_to(system.program(name))
    fleet.hosts["r0h1"].flags["guest-program"] = disk / "ferry-guest"
    fleet.start()
    fleet.boot("web", "r0h0")
    fleet.boot("db", "r0h1")
    if "other_mount" in sys.argv:
        (disk := fleet.hosts["r0h1"].folder / "nfs").mkdir()
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    system.syscall("mount", b"hung", os.fsencode(disk), b"fuse", 0, options)
    try:
        if "create" in sys.argv and not CONTROL:
            fleet.post("vms", id="new", host="r0h1", memory_mib=8, vcpus=1, workload={"seed": 1})
        elif "verify" in sys.argv and not CONTROL:
            fleet.ferry("vm verify db", wait=False)
        elif not CONTROL:
            fleet.post("jobs", kind="migrate", vm="web", destination="r0h1")
        time.sleep(25)
        host, guest = fleet.get("hosts/r0h1"), state_of(fleet, "db")
        assert runs_on(fleet, "r0h1", "db")
        fleet.ferry("evacuate r0h1 --urgent --timeout 15")
        has_left = within(5, lambda: fleet.get("vms/db")["host"] == "r0h0")
    finally:
        os.close(server)
    if not host["reachable"] or not has_left:
        return f"r0h1 is {host['state']}, its running guest is {guest}, and an urgent evacuation {'moved it' if has_left else 'moved nothing in 20 s'}"


main(check)
