"""A VM is moved while its storage is full. Once there is room again it stays stopped for ever, and is shown as running.

`virsh resume` is refused, since it is `pmsuspended`, and `ferry status` says that nothing needs attention. Breaks P32, P29 and P17.
With `control` the VM is not moved while the storage is full.
Cause: QEMU repeats the failed request at `cont`, and may send RESUME, BLOCK_IO_ERROR and STOP before its answer. Vm::resume() looks for
that only if it knew of an error before, which a destination does not. Vm::run() then applies kRunEnded, which turns kStopped into kRunning.
"""

import contextlib
import json
import sys

from fleet import Fleet, MODE, sandbox, system, until
from libvirt_rig import disk_xml, domain_xml, is_stamped, run, stamper

CONTROL = "control" in sys.argv
TRIES = 6


def check():
    (folder := sandbox.ROOT / "small").mkdir()
    system.mount("tmpfs", folder, "size=2m")
    fleet = Fleet(racks=1, real_vms=True)
    for host in fleet.hosts.values():
        host.flags["vm-folders"] += f",{folder}"
    fleet.start()
    (disk := folder / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    drive = disk_xml(disk).replace("type='raw'", "type='raw' cache='none' io='native' iothread='1'")
    xml = domain_xml("db", 32, 1, devices=drive, more="<iothreads>1</iothreads>")
    fleet.post("vms", id="db", host="r0h0", domain=xml)
    assert is_stamped(disk)
    db = lambda: fleet.get("vms/db")
    virsh = lambda *words: fleet.hosts[db()["host"]].libvirt.virsh(words[0], "db", *words[1:])
    for _ in range(TRIES):
        until(lambda: virsh("suspend") == "", "virsh to suspend it", 30)
        system.run(
            "fallocate", "--punch-hole", "--length=4096", disk
        )  # so its next write needs room
        with contextlib.suppress(OSError):
            (folder / "filler").write_bytes(bytes(2 << 20))
        virsh("resume")
        until(lambda: "no space" in virsh("domblkerror"), "the disk's error", 30)
        if not CONTROL:
            # Its job rightly waits for a cure, if the leader has heard by then that the VM is stopped.
            job = fleet.post("jobs", kind="migrate", vm="db", mode=MODE)["id"]
            states = lambda: [move["state"] for move in fleet.get(f"migrations?job={job}")["items"]]
            until(lambda: "completed" in states(), "the move", 30)
        (folder / "filler").unlink()
        if not is_stamped(disk, 15):
            qemu = json.loads(virsh("qemu-monitor-command", "query-status"))["return"]["status"]
            said = f"the storage has room, and db stays in QEMU's state {qemu}; Ferry shows it as {db()['state']}"
            return " ".join(f"{said}, and `virsh resume` says: {virsh('resume')}".split())
        if not CONTROL:
            done = fleet.ferry(f"job watch {job} --timeout 30")
            assert done.returncode == 0, done.text


run(check)
