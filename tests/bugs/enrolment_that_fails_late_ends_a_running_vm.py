"""The `virsh migrate` that enrols a domain fails at its very end, since the destination's libvirtd has crashed meanwhile.

libvirt resumes the VM where it was. Ferry shows it as running on the destination, and then, once libvirtd is back and has
ended the unused copy, as shut down or lost. The enrolment must wait for the next migration instead.
    control  libvirtd does not crash
    paused   nor does it here, and the VM arrives suspended, so that only libvirt can tell that it has come

Cause: await_vm() in src/programs/qemu/main.cc took the end of QEMU's `inmigrate` for the VM's arrival, before libvirt's Finish.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

PAUSED = "paused" in sys.argv
CONTROL = "control" in sys.argv or PAUSED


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
    state = lambda: fleet.get("vms/db")["state"]
    until(lambda: state() == "stopped", "the enrolment", 120)
    xml.write_text(
        system.run(system.program("ferry-qemu"), "dump-domain", "--libvirt", here.uri, "db")
    )

    ends = []
    options = ["--live", "--persistent", "--undefinesource", "--unsafe", "--xml", xml]
    options += ["--suspend"] * PAUSED
    target = there.uri, f"tcp://{fleet.hosts['r0h1'].place.address}"
    migrate = lambda: here.virsh("migrate", *options, "db", *target, timeout_s=240)
    if CONTROL:
        assert migrate() == ""
        until(lambda: state() == "running", "db to come under Ferry", 120)
        assert fleet.get("vms/db").get("suspended", False) == PAUSED
        return None
    cut = fleet.fault("cut", ("r0h0", "r0h1"))  # so that the stream can't end before the crash
    in_background(lambda: ends.append(migrate()))
    with system.inside("r0h0"):
        until(lambda: system.run("ss", "-Htn", "dport = :49152"), "the stream to be dialled", 120)
    there.kill()
    cut.end()
    until(lambda: ends, "the migration to end", 120)
    assert ends[0] and is_stamped(disk), ends
    assert here.domains() == {"db": "running"}
    wrong = ["running on r0h1"] if within(3, lambda: state() == "running") else []
    there.start()
    until(lambda: not there.domains(), "libvirt to end the unused copy", 120)
    if within(3, lambda: state() in ("lost", "shut_down")):
        wrong.append(f"{state()} ({fleet.get('vms/db')['reason']})")
    assert here.domains() == {"db": "running"} and is_stamped(disk)
    if wrong:
        return (
            f"db has run on r0h0 all along, and Ferry showed it as {', and then as '.join(wrong)}"
        )
    assert migrate() == ""
    until(lambda: state() == "running", "db to come under Ferry", 120)


run(check)
