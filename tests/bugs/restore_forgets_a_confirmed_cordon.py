"""A confirmed cordon is lost when the store is restored, and the host takes guests.

Breaks P45, P46 and rolls.md: "A host also remembers that you cordoned or evacuated it. If the store has lost that, the host is cordoned again as soon as it is heard."

Scene: a backup is taken, and a host is cordoned for bad memory. The backup is restored.
- `off`: the host has crashed, and is cordoned while it is off. It comes back after the restore.
- `slow_disk`: the host is up, and each sync of its disk takes 5 s. It reports the cordon, and loses power 2 s later.
- `full_disk`: the host is up, and its data folder is full for the moment of the cordon. It has room again for 15 s before it reboots.
With `emptied` the store loses its disk instead. With `control` the host is up, and its disk is well.

Cause: the leader confirms a cordon once it is in the store. The agent reports it before Disk::save_closed_at (programs/agent/disk.cc) has
written it, and a write that fails is never tried again.
"""

import subprocess
import sys
import time

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import Fleet, main, until

from tests.lab import system

FORM = next((word for word in ("slow_disk", "full_disk") if word in sys.argv), "off")


def check():
    fleet = Fleet(racks=1)
    machine = fleet.hosts["r0h0"]
    system.run("mount", "-t", "tmpfs", "-o", "size=1m", "disk", machine.data_dir)
    fleet.start()
    back_up(fleet)
    filler, tracer, power_on = machine.data_dir / "other-files", None, None
    if CONTROL:
        pass
    elif FORM == "off":
        power_on = machine.power_off()
    elif FORM == "full_disk":
        subprocess.run(f"cat /dev/zero >{filler} 2>/dev/null", shell=True)
    else:
        delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=5s"]
        tracer = subprocess.Popen(
            ["strace", "-qqf", "-o", "/dev/null", *delay, "-p", str(machine.process.pid)]
        )
        time.sleep(1)
    done = fleet.ferry("host cordon r0h0 --reason 'bad memory'")
    if done.returncode != 0:
        return None  # not confirmed
    if not power_on:
        until(lambda: machine.ask().get("cordoned"), "the host to obey", 30)
        time.sleep(2)
        if filler.exists():
            filler.unlink()
            time.sleep(15)
        start = machine.crash()
        if tracer:
            tracer.wait()
        power_on = machine.power_off()
        start()  # which waits for the power
    fleet.controllers["c0"].power_off("empty")() if "emptied" in sys.argv else restore(fleet)
    time.sleep(4)
    power_on()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(3)
    if fleet.get("hosts/r0h0")["state"] != "in_service":
        return None
    fleet.boot("web", "r0h0")
    return f"the cordon of r0h0 was confirmed ({FORM}), but after a restore the host was in service, and took a guest"


main(check)
