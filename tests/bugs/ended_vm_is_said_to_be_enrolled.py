"""An enrolled VM shuts down, and is enrolled again without being deleted first.

`ferry vm enrol` says "enrolled" and exits with 0, though no host waits for the domain.
Cause: the API takes the request for a repeat of the first, and answers with the guest that has ended.
The command took every state but `failed` for a success.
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
    enrol = lambda: fleet.ferry(f"vm enrol db --host r0h0 --libvirt {here.uri}")
    state = lambda: fleet.get("vms/db")["state"]
    assert here.virsh("define", xml) == ""
    for _ in range(2):  # an enrolment that still waits may be repeated
        assert (done := enrol()).returncode == 0, done.text
    until(lambda: "ferry-emulator" in here.virsh("dumpxml", "db"), "the new definition", 120)
    until(lambda: state() == "stopped", "the enrolment", 120)
    assert here.virsh("start", "db") == ""
    assert is_stamped(disk)
    until(lambda: state() == "running", "db to run", 120)
    assert here.virsh("destroy", "db") == ""
    at_once = enrol()
    for ask in (lambda: at_once, enrol):
        assert (done := ask()).returncode == 0, done.text
        until(lambda: state() in ("shut_down", "stopped"), "its host's word", 120)
        if not fleet.get("vms/db").get("enrolled"):
            return f"db has shut down, and `ferry vm enrol` says: {done.text.strip()}"
    assert here.virsh("start", "db") == "" and is_stamped(disk)


run(check)
