"""A suspended domain is enrolled by `virsh migrate`, as the guide says. Its first move by Ferry ends its QEMU, and its memory is lost.

With `control` the domain runs while it is enrolled, and is suspended afterwards. With `restore` it is enrolled by `virsh restore`.
Cause: libvirt has QEMU take its disks only at the first `cont` (late-block-activate). Vm::save() had it give them up, and QEMU aborted.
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
    assert CONTROL or here.virsh("suspend", "db") == ""
    done = fleet.ferry(f"vm enrol db --host r0h1 --libvirt {here.uri}")
    assert done.returncode == 0, done.text
    db = lambda: fleet.get("vms/db")
    until(lambda: db()["state"] == "stopped", "the enrolment", 120)
    xml.write_text(
        system.run(system.program("ferry-qemu"), "dump-domain", "--libvirt", here.uri, "db")
    )
    if "restore" in sys.argv:
        assert (
            here.virsh("save", "db", GUEST_RECORD_DIR / "saved")
            == here.virsh("undefine", "db")
            == ""
        )
        said = there.virsh("restore", GUEST_RECORD_DIR / "saved", "--xml", xml)
    else:
        options = ["--live", "--persistent", "--undefinesource", "--unsafe", "--xml", xml]
        said = here.virsh(
            "migrate", *options, "db", there.uri, f"tcp://{fleet.hosts['r0h1'].place.address}"
        )
    assert said == "", said
    assert not CONTROL or there.virsh("suspend", "db") == ""
    until(lambda: db()["state"] == "running" and db()["suspended"], "db to come under Ferry", 120)

    fleet.post("jobs", kind="evacuate", hosts=["r0h1"], must_fit=False, mode=MODE)
    has_ended = lambda: db()["state"] == "lost" or db()["host"] == "r0h0"
    until(
        lambda: has_ended() or "has not run since" in str(fleet.hosts["r0h1"].ask()),
        "an answer",
        120,
    )
    if not has_ended():
        assert there.virsh("resume", "db") == ""
    elif db()["state"] != "lost":
        until(lambda: here.virsh("resume", "db") == "", "virsh to resume it", 120)
    until(has_ended, "the move", 120)
    if db()["state"] == "lost":
        return f"a move has killed db ({db()['reason']}), and the hosts' domains are {[here.domains(), there.domains()]}"
    assert is_stamped(disk)


run(check)
