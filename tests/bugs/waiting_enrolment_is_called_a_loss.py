"""A domain runs on r0h0, and is enrolled on r0h1, to which `virsh migrate` is to bring it. r0h1 reboots first.

The VM runs on where it was, and Ferry announces it as lost, with a critical concern. Breaks P30. With `control` r0h1 does not reboot.
Cause: a guest that only waits for its domain is on record like one that has an image, so its host's reboot is taken for its death.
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
    done = fleet.ferry(f"vm enrol db --host r0h1 --libvirt {here.uri}")
    assert done.returncode == 0, done.text
    until(lambda: fleet.get("vms/db")["state"] == "stopped", "the enrolment", 30)
    if "control" not in sys.argv:
        fleet.reboot("r0h1")
        rebooted_at = time.monotonic()
        has_verdict = lambda: fleet.get("vms/db")["state"] in ("lost", "presumed_lost")
        until(has_verdict, "a verdict", 120)
    watch_s = 15 if "control" in sys.argv else max(5, rebooted_at + 60 - time.monotonic())
    is_lost = within(watch_s, lambda: fleet.get("vms/db")["state"] == "lost")
    assert is_stamped(disk)
    if is_lost:
        concerns = [
            f"{one['title']} [{one['severity']}]" for one in fleet.get("status")["concerns"]
        ]
        return f"db runs on r0h0, and Ferry shows it as lost ({fleet.get('vms/db')['reason']}): {concerns}"
    assert "control" in sys.argv or "enrol it again" in fleet.get("vms/db")["reason"]


run(check)
