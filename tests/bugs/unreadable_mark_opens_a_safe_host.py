"""A host that was called safe to reboot boots open if it can't read its mark `closed`. After a restore it takes a guest, which its next reboot kills.

Breaks P83 and rolls.md: "no lost store can give it guests between two reboots".

Scene: a backup is taken, and a roll closes a host for work with two reboots. The store is lost, and after the first reboot the agent's one read of
`closed` fails with EIO. The backup is restored. With `evacuation` an evacuation closes the host, and the read of `cordon` fails too.
With `full_disk` no read fails: the data folder is full as the host is called safe. With `control` the disk is well.

Cause: read_mark (programs/agent/disk.cc) takes any failed read for an absent file. A failed write is only logged, and the host says that it is safe.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, say
from fleet import Fleet, main, until, within

from tests.lab import system


def check():
    fleet = Fleet(racks=1)
    machine = fleet.hosts["r0h0"]
    system.run("mount", "-t", "tmpfs", "-o", "size=1m", "disk", machine.data_dir)
    fleet.start()
    back_up(fleet)
    host = lambda: fleet.get("hosts/r0h0")
    filler = machine.data_dir / "other-files"
    if "full_disk" in sys.argv and not CONTROL:
        subprocess.run(f"cat /dev/zero >{filler} 2>/dev/null", shell=True)
    fleet.post("jobs", kind="evacuate" if "evacuation" in sys.argv else "rolling", hosts=["r0h0"])
    within(10, lambda: host()["safe_to_reboot"])
    time.sleep(2)
    if fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 20").returncode != 0:
        assert filler.exists()
        return None  # it was refused
    say(fleet.concerns())

    def first_reboot():
        time.sleep(4)
        plain = machine.command
        if not CONTROL and "full_disk" not in sys.argv:
            files = [
                f"-P{machine.data_dir / name}"
                for name in ["closed"] + ["cordon"] * ("evacuation" in sys.argv)
            ]
            fault = ["-e", "trace=openat", "-e", f"inject=openat:error=EIO:when=1..{len(files)}"]
            machine.command = lambda: [
                "strace",
                "-DqqfI1",
                "-o",
                "/dev/null",
                *files,
                *fault,
                *plain(),
            ]
        fleet.reboot("r0h0")
        machine.command = plain
        until(machine.ask, "the agent", 30)
        status = Path(f"/proc/{machine.process.pid}/status").read_text()
        if tracer := int(status.split("TracerPid:")[1].split()[0]):
            os.kill(tracer, 15)

    restore(fleet, first_reboot)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(3)
    if host()["state"] != "in_service":
        return None
    fleet.boot("web", "r0h0")
    return f"r0h0 was called safe to reboot, but booted open, and its second reboot killed {fleet.reboot('r0h0')}"


main(check)
