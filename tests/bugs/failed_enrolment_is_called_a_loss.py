"""The `virsh migrate` that enrols a domain is interrupted. The VM runs on where it was, and Ferry says that it has ended.

The QEMU that waits for the migration is shown as a running guest. When it ends, after `virsh domjobabort` or (`cut`) a broken
connection, the guest is announced as lost; or as "shut itself down", if libvirt ends that QEMU first.
With `control` the migration is left to finish.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

CONTROL = "control" in sys.argv


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here, there = fleet.hosts["r0h0"].libvirt, fleet.hosts["r0h1"].libvirt
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    drive = disk_xml(disk).replace("type='raw'", "type='raw' cache='none'")
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1, devices=drive))
    assert here.virsh("define", xml) == here.virsh("start", "db") == ""
    assert is_stamped(disk)
    done = fleet.ferry(f"vm enrol db --host r0h1 --libvirt {here.uri}")
    assert done.returncode == 0, done.text
    until(lambda: fleet.get("vms/db")["state"] == "stopped", "the enrolment", 30)
    xml.write_text(
        system.run(system.program("ferry-qemu"), "dump-domain", "--libvirt", here.uri, "db")
    )

    ends = []
    options = ["--live", "--persistent", "--undefinesource", "--unsafe", "--xml", xml]
    target = there.uri, f"tcp://{fleet.hosts['r0h1'].place.address}"
    here.virsh("migrate-setspeed", "db", "1")
    in_background(lambda: ends.append(here.virsh("migrate", *options, "db", *target)))
    stream = lambda: system.run("ss", "-Htn", "state", "established", "dport = :49152")
    with system.inside("r0h0"):
        until(stream, "the migration to begin", 30)
        if "cut" in sys.argv:
            system.run("ss", "-K", "dport = :49152")
        elif not CONTROL:
            here.virsh("domjobabort", "db")
    until(lambda: ends, "the migration to end", 60)
    assert bool(ends[0]) != CONTROL and is_stamped(disk), ends
    if within(8, lambda: fleet.get("vms/db")["state"] in ("lost", "shut_down")):
        vm = fleet.get("vms/db")
        return f"db is {here.domains()['db']} on r0h0, and Ferry shows it as {vm['state']}: {vm['reason']}"


run(check)
