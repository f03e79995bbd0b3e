"""The `virsh migrate` that enrols a domain stalls before its last step, and then dies, as when an operator's session hangs and is dropped.

libvirt ends the unused copy, and the VM is resumed where it was. Ferry must not have shown it as running on the destination, nor then as shut down or lost.
    control  the client goes on after its stall, and the VM comes under Ferry

Breaks P96. Cause: is_at_rest() in src/programs/qemu/domain/domain.cc went by virDomainGetControlInfo(), which says OK in the middle of a migration.
"""

import signal
import subprocess

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR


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

    options = ["--live", "--persistent", "--undefinesource", "--unsafe", "--xml", xml]
    target = there.uri, f"tcp://{fleet.hosts['r0h1'].place.address}"
    cut = fleet.fault("cut", ("r0h0", "r0h1"))  # so that the stream can't end before the stall
    client = subprocess.Popen(
        ["virsh", "--quiet", "--connect", here.uri, "migrate", *options, "db", *target]
    )
    with system.inside("r0h0"):
        until(lambda: system.run("ss", "-Htn", "dport = :49152"), "the stream to be dialled", 120)
    client.send_signal(signal.SIGSTOP)
    cut.end()
    until(lambda: here.domains() == {"db": "paused"}, "the stream to end", 120)
    if "control" in sys.argv:
        time.sleep(6)
        client.send_signal(signal.SIGCONT)
        assert client.wait() == 0
        until(lambda: state() == "running", "db to come under Ferry", 120)
        return None
    wrong = ["running on r0h1"] if within(6, lambda: state() == "running") else []
    client.kill()
    until(lambda: not there.domains(), "libvirt to end the unused copy", 120)
    if within(3, lambda: state() in ("lost", "shut_down")):
        wrong.append(f"{state()} ({fleet.get('vms/db')['reason']})")
    here.virsh("resume", "db")  # libvirt leaves that to its operator
    until(lambda: here.domains() == {"db": "running"}, "db to run again", 120)
    assert is_stamped(disk)
    if wrong:
        return f"db never left r0h0, and Ferry showed it as {', and then as '.join(wrong)}"
    assert here.virsh("migrate", *options, "db", *target, timeout_s=240) == ""
    until(lambda: state() == "running", "db to come under Ferry", 120)


run(check)
