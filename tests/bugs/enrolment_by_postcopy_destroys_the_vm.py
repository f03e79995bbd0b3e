"""A domain is enrolled by `virsh migrate --postcopy`, and runs on stale pages or is destroyed.

QEMU's own post-copy drops each page that was written after its copy, by punching a hole in the destination's RAM.
Ferry's library makes every such punch succeed and do nothing, for the sake of balloons.
The migration must be refused while the original still runs. An ordinary one must then work.
QEMU's userfaultfd needs root's rights over the whole machine.
"""

from fleet import *
from tests.integration.rigs.agents import PAGES_IN_MIB
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml, domain_xml

# For ever: writes to each page from 64 KiB to 576 KiB, and then adds one to the word at 0x9000.
COUNTER = (
    bytes.fromhex(
        "31c9 41 bb0010 8edb 890e0000 81c30001 81fb0090 75f0 31c0 8ed8 66ff060090 ebe1"
    ).ljust(510, b"\0")
    + b"\x55\xaa"
)


def check():
    bed = LinuxAgents()
    a, b = bed.a.libvirt, bed.b.libvirt
    (disk := STORAGE / "system").write_bytes(COUNTER.ljust(1 << 20, b"\0"))
    path = STORAGE / "vm.xml"
    path.write_text(domain_xml("vm", 32, 1, devices=disk_xml(disk, inside="<readonly/>")))
    assert a.virsh("define", path) == a.virsh("start", "vm") == ""
    count = lambda libvirt: libvirt.virsh("qemu-monitor-command", "vm", "--hmp", "xp /1wx 0x9000")
    counts = lambda libvirt: len({count(libvirt) for _ in range(3)}) == 3
    until(lambda: counts(a), "the guest to count", 90)

    xml = system.run(system.program("ferry-qemu"), "dump-domain", "--libvirt", a.uri, "vm")
    path.write_text(xml)
    spec = {"vm": "vm", "pages": 32 * PAGES_IN_MIB, "vcpus": 1, "huge_pages": True, "machine": {}}

    def enrol(host, *how):
        host.ask({"create": [{"spec": spec, "workload": xml}]})
        until(lambda: "not under Ferry" in str(host.ask()["guests"]), "the enrolment", 60)
        options = *how, "--persistent", "--undefinesource", "--unsafe", "--xml", path
        return a.virsh("migrate", *options, "vm", host.libvirt.uri, f"tcp://{host.place.address}")

    answer = enrol(
        bed.b, "--live", "--postcopy", "--bandwidth", "1", "--timeout", "1", "--timeout-postcopy"
    )
    if not within(10, lambda: a.domains() == {"vm": "running"} and counts(a)):
        answer = " ".join(answer.split())
        return f"virsh migrate --postcopy said '{answer[:200]}', and left {a.domains()} on the source and {b.domains()} on the destination"
    assert enrol(bed.c) == ""
    until(lambda: counts(bed.c.libvirt), "the guest to count under Ferry", 60)


image.build()
main(check, own_users=False)
