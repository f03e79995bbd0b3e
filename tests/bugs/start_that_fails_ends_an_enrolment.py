"""A running domain is enrolled, and `virsh setmaxmem --config` gives its next start more memory than Ferry has reserved.

That start is refused, and Ferry shows the guest as presumed lost, though the domain is only shut off. Breaks P30 and P96.
Both ways out must work: to put the memory back (default), or with `again` to delete the guest and enrol it anew.
Cause: ferry-qemu ended when ferry-emulator gave up, so that its agent reported a death.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here = fleet.hosts["r0h0"].libvirt
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    drive = disk_xml(disk).replace("type='raw'", "type='raw' cache='none'")
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1, devices=drive))
    db = lambda: fleet.get("vms/db")

    def enrol():
        done = fleet.ferry(f"vm enrol db --host r0h0 --libvirt {here.uri}")
        assert done.returncode == 0, done.text
        is_ready = lambda: "ferry-emulator" in here.virsh("dumpxml", "--inactive", "db")
        until(lambda: is_ready() and db()["state"] == "stopped", "the enrolment", 120)

    assert here.virsh("define", xml) == here.virsh("start", "db") == ""
    enrol()
    assert here.virsh("setmaxmem", "db", "64M", "--config") == here.virsh("destroy", "db") == ""
    assert "32 MiB" in (refusal := here.virsh("start", "db")), refusal
    if within(5, lambda: db()["state"] != "stopped"):
        return f"db is shut off, its start was refused, and Ferry shows it as {db()['state']}: {db().get('reason')}"
    assert "enrol it again" in refusal, refusal

    if again := "again" in sys.argv:
        assert (done := fleet.ferry("vm delete db --yes")).returncode == 0, done.text
        until(lambda: fleet.call("GET", "/v1/vms/db")[0] == 404, "the deletion", 120)
        enrol()
    else:
        assert here.virsh("setmaxmem", "db", "32M", "--config") == ""
    if said := here.virsh("start", "db"):
        return f"db has the memory that it was enrolled with, and `virsh start` says {said!r}"
    assert is_stamped(disk)
    until(lambda: db()["state"] == "running", "db to run", 120)
    assert db()["memory_mib"] == (64 if again else 32)


run(check)
