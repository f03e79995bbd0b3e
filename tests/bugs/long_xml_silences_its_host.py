"""A VM's definition grows past 1 MiB through libvirt, and the VM is then moved.

Its agent puts that XML into each report, and the leader refuses those whole. So a healthy host is shown as silent.
The move must fail with the true reason, and the VM must run on.
Cause: the leader had a limit on an offered VM's XML, and the agent had none.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    fleet.post("vms", id="db", host="r0h0", domain=domain_xml("db", 32, 1, devices=disk_xml(disk)))
    until(lambda: fleet.get("vms/db")["state"] == "running", "db to run", 120)
    virsh = fleet.hosts["r0h0"].libvirt.virsh
    notes = f"</name><description>{'x' * (1 << 20)}</description>"
    xml = sandbox.ROOT / "db.xml"
    xml.write_text(virsh("dumpxml", "--inactive", "db").replace("</name>", notes, 1))
    assert virsh("define", xml) == ""
    assert (done := fleet.ferry("migrate db --to r0h1 --detach")).returncode == 0, done.text
    is_refused = lambda: any(
        "too much of one guest" in each.log_path.read_text() for each in fleet.controllers.values()
    )
    is_explained = lambda: "longer than 1 MiB" in json.dumps(fleet.get("migrations?vm=db"))
    until(lambda: is_refused() or is_explained(), "the offer", 120)
    if is_refused():
        return "one VM's XML is long, and the leader refuses its host's reports"
    assert is_stamped(disk)


run(check)
