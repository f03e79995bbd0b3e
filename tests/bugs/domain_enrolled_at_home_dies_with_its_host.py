"""A running domain is enrolled on its own host, and waits for its next start. That host loses power, and the VM dies.

Ferry shows it only as presumed lost, and says that it is probably where it was. Breaks P30.
Cause: ferry-qemu reported every enrolment that waits as one whose domain has yet to reach the host.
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
    assert here.virsh("define", xml) == here.virsh("start", "db") == ""
    assert is_stamped(disk)
    done = fleet.ferry(f"vm enrol db --host r0h0 --libvirt {here.uri}")
    assert done.returncode == 0, done.text
    until(lambda: fleet.get("vms/db")["state"] == "stopped", "the enrolment", 120)
    fleet.reboot("r0h0")
    has_verdict = lambda: fleet.get("vms/db")["state"] in ("lost", "presumed_lost")
    until(has_verdict, "a verdict", 120)
    assert not is_stamped(disk, 1)
    if not within(10, lambda: fleet.get("vms/db")["state"] == "lost"):
        return f"db died with r0h0, and is only presumed lost: {fleet.get('vms/db')['reason']}"


run(check)
