"""Small VMs that are shaped like large ones: NUMA nodes, DIMMs, pinned CPUs and huge pages."""

import os
import re
from pathlib import Path

import pytest

from tests.lab import sandbox
from tests.lab.linux import image
from tests.lab.linux.domain import domain_xml
from tests.integration.rigs.agents import PAGES_IN_MIB, until
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, LinuxVm, meddling, with_linux
from tests.integration.test_qualification import assert_same_images, move_through_a_cut
from tests.integration.test_vm_fidelity import has_never_stopped

SLOTS = "<maxMemory slots='4' unit='GiB'>4</maxMemory>"
DIMM = "<memory model='dimm'><target><size unit='MiB'>128</size><node>1</node></target></memory>"
# With a memfd, libvirt needs no hugetlbfs to be mounted.
HUGE = """<memoryBacking><hugepages><page size='2' unit='MiB'/></hugepages>
    <source type='memfd'/></memoryBacking>"""


def nodes(*mibs):
    cells = (f"<cell id='{n}' cpus='{n}' memory='{mib}' unit='MiB'/>" for n, mib in enumerate(mibs))
    return f"<cpu><numa>{''.join(cells)}</numa></cpu>"


def regions(*mibs, page_kib=0):
    """As a controller lists two nodes, and then DIMMs on the second."""
    firsts = [sum(mib + mib % 2 for mib in mibs[:n]) * PAGES_IN_MIB for n in range(len(mibs))]
    return [
        {
            "first_page": firsts[n],
            "pages": mib * PAGES_IN_MIB,
            "page_kib": page_kib,
            "node": min(n, 1),
        }
        for n, mib in enumerate(mibs)
    ]


def create(bed, mib, parts=(), on=None, **hardware):
    name = bed.new_name()
    return bed.create(name, domain_xml(name, mib, 2, **hardware), mib, 2, on, regions=parts)


def refusal(bed, vm, to):
    move = bed.move(vm, to=to)
    outcome = move.outcome(vm.host)
    assert outcome["result"] == "ABORTED" and has_never_stopped(vm)
    move.outcome(to)
    return outcome["reason"]


class Kernel:
    """What one agent reads in place of /sys and /proc: one NUMA node, with a pool of huge pages."""

    def __init__(self, name, pages):
        self.root = sandbox.ROOT / f"kernel-{name}"
        node = self.root / "sys/devices/system/node/node0"
        self.pool = node / "hugepages/hugepages-2048kB"
        self.pool.mkdir(parents=True)
        (self.root / "proc").mkdir()
        (node.parent / "online").write_text("0\n")
        for file in ("meminfo", "cpulist"):
            (node / file).symlink_to(f"/sys/devices/system/node/node0/{file}")
        for file in ("nr_hugepages", "free_hugepages"):
            (self.pool / file).write_text(f"{pages}\n")

    def has(self, pages):
        return (self.pool / "nr_hugepages").read_text() == f"{pages}\n"


def with_pools(*sizes, **keys):
    kernels = {f"r0h{n}": Kernel(n, pages) for n, pages in enumerate(sizes)}
    flags = {name: {"kernel-root": str(kernel.root)} for name, kernel in kernels.items()}
    return LinuxAgents(flags=flags, **keys), *kernels.values()


def huge_mib(pid):
    text = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return int(re.search(r"ShmemPmdMapped: +(\d+)", text)[1]) >> 10


@with_linux
def test_two_nodes_and_a_dimm_move_through_cuts_byte_for_byte():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, flags={"r0h1": meddling("never_run")})
    bound = """<numatune><memnode cellid='0' mode='strict' nodeset='0'/>
        <memnode cellid='1' mode='interleave' nodeset='0'/></numatune>"""
    facts = {"address": bed.tenants.new_address(), "loads": ["disk", "churn"]}
    hardware = {"disk": bed.make_disk(), "more": SLOTS + nodes(129, 64) + bound, "devices": DIMM}
    online = "memhp_default_state=online"
    xml = image.domain(bed.image, "db", 321, 2, *facts.values(), online, **hardware)
    vm = bed.create("db", xml, 322, 2, bed.c, regions=regions(129, 64, 128), **facts)
    assert isinstance(vm, LinuxVm), vm
    vm.await_boot()
    vm.serve()
    move_through_a_cut(bed, vm, "POSTCOPY", to=bed.a).completes()
    for pid in (bed.a.process.pid, vm.qemu()):
        lines = Path(f"/proc/{pid}/numa_maps").read_text().splitlines()
        parts = [line.split()[:2] for line in lines if "ferry-image" in line]
        policies = {(int(start, 16) - int(parts[0][0], 16)) >> 20: how for start, how in parts}
        assert policies == {at: "bind:0" if at < 130 else "interleave:0" for at in {130, *policies}}
    bed.hold_again("half")
    assert_same_images(bed, vm, lambda: move_through_a_cut(bed, vm, "HYBRID", to=bed.b))


@with_linux
def test_nodes_of_an_old_machine_type_move_and_a_dimm_that_is_plugged_in_later_does_not():
    bed = LinuxAgents()
    vm = create(bed, 64, regions(32, 32), machine="pc-i440fx-4.2", more=nodes(32, 32))
    bed.move(vm).completes()
    assert "not those that Ferry has recorded" in create(bed, 64, more=nodes(32, 32))

    shared = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
    vm = create(bed, 64, regions(32, 32), more=SLOTS + nodes(32, 32) + shared)
    (STORAGE / "dimm.xml").write_text(DIMM)
    assert vm.virsh("attach-device", STORAGE / "dimm.xml", "--live") == ""
    assert "a DIMM was plugged in" in bed.refusal_of(vm)


@pytest.mark.skipif(
    not {0, 1} <= os.sched_getaffinity(0), reason="it pins vCPUs to the first two CPUs"
)
@with_linux
def test_a_destination_gives_each_pinned_vcpu_a_cpu_of_its_own():
    kernel = Kernel("two-cpus", 0)
    (cpus := kernel.pool.parent.parent / "cpulist").unlink()
    cpus.write_text("0-1\n")
    flags = {"kernel-root": str(kernel.root)}
    bed = LinuxAgents(flags={f"r0h{n}": flags for n in range(3)})
    pinned = "<cputune><vcpupin vcpu='0' cpuset='0'/></cputune>"
    first, second = (create(bed, 32, on=host, more=pinned) for host in (bed.a, bed.c))
    waiting = bed.prepare(first)
    bed.b.restart()
    until(bed.b.ask, "its agent")
    bed.move(second, to=bed.b).completes()
    waiting.repeat_order()
    waiting.completes()
    for cpu, vm in enumerate([first, second]):
        bed.virsh_shows(vm)
        for which in ([], ["--inactive"]):
            assert f"<vcpupin vcpu='0' cpuset='{cpu}'/>" in vm.virsh("dumpxml", *which)
        assert [seat["cpus"] for seat in vm.report()["seats"]] == [1]
    until(lambda: not bed.a.ask()["guests"], "the first to have left")
    bed.virsh_shows(third := create(bed, 32, more=pinned))
    assert "it needs 1 pinned CPU" in refusal(bed, third, bed.b)

    fourth = create(bed, 32, more=pinned)
    for sharer in third, fourth:
        bed.move(sharer, to=bed.c).completes()
        bed.virsh_shows(sharer)
        assert "<vcpupin vcpu='0' cpuset='0'/>" in sharer.virsh("dumpxml")


@with_linux
def test_the_last_vm_that_shared_a_cpu_follows_the_others_past_a_dedicated_one():
    kernel = Kernel("two-cpus", 0)
    (cpus := kernel.pool.parent.parent / "cpulist").unlink()
    cpus.write_text("0-1\n")
    flags = {f"r0h{n}": {"kernel-root": str(kernel.root)} for n in range(2)}
    bed = LinuxAgents(flags=flags, hosts_per_rack=2)
    pinned = "<cputune><vcpupin vcpu='0' cpuset='0'/></cputune>"
    alone, *sharers = (create(bed, 32, on=host, more=pinned) for host in (bed.b, bed.a, bed.a))
    for sharer in sharers:
        bed.virsh_shows(sharer)
        bed.move(sharer).completes()
        assert "<vcpupin vcpu='0' cpuset='1'/>" in sharer.virsh("dumpxml")
        until(lambda: not sharer.state(bed.a), "it to have left")
        bed.a.restart()
        until(bed.a.ask, "its agent")
    assert [seat["cpus"] for seat in alone.report()["seats"]] == [1]


@with_linux
def test_huge_pages_are_borrowed_from_each_hosts_pool_and_repaid_through_crashes():
    bed, a, b = with_pools(50, 40)
    vm = create(bed, 80, regions(48, 32, page_kib=2048), more=HUGE + nodes(48, 32))
    assert a.has(10) and huge_mib(bed.a.process.pid) >= 80
    move = bed.prepare(vm)
    until(lambda: b.has(0), "the reservation")
    for host in (bed.a, bed.b):
        host.restart()
        until(host.ask, "its agent")
    move.repeat_order()
    move.completes()
    until(lambda: a.has(50), "the source to repay its pool")
    until(lambda: huge_mib(vm.qemu()) == 80, "huge mappings")
    assert b.has(0)
    bed.move(vm, to=bed.a, mode="HYBRID").completes()
    until(lambda: a.has(10) and b.has(40), "the other pool to be repaid")


@with_linux
def test_a_vm_that_would_not_get_its_huge_pages_is_refused_before_it_stops_or_starts():
    bed, a, b = with_pools(24, 10)
    huge = lambda mib: create(bed, mib, regions(mib, page_kib=2048), more=HUGE)
    large, small = huge(32), huge(16)
    assert "it needs 32 MiB of 2 MiB pages" in refusal(bed, large, bed.b)
    assert "too few free huge pages" in huge(16)

    xml = domain_xml("db", 32, 1, more=HUGE)
    (STORAGE / "db.xml").write_text(xml)
    assert bed.b.libvirt.virsh("define", STORAGE / "db.xml") == ""
    awaited = xml.replace("<domain", "<domain id='1'")
    db = bed.create("db", awaited, 32, 1, bed.b, regions=regions(32, page_kib=2048))
    until(lambda: "ferry-emulator" in db.virsh("dumpxml"), "the enrolment")
    assert "too few free huge pages" in db.virsh("start")
    bed.b.ask({"remove": [{"vm": "db", "generation": 1}]})
    until(lambda: b.has(10), "the pool to be repaid")

    (b.root / "proc/swaps").write_text("Filename\n/swap\n")
    assert "could swap them" in refusal(bed, small, bed.b)
    assert a.has(0) and b.has(10)
