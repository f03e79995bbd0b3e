"""A host has less real memory than its --memory-mib says. It takes no guest that would not fit."""

import json
import os
import signal
from pathlib import Path

import pytest

from tests.lab import system
from tests.integration.rigs.agents import Agents, both_modes, counter, sandboxed, until
from tests.integration.rigs.real_vms import STORAGE, with_linux
from tests.integration.test_slow_host import fill
from tests.integration.test_unknown_domains import fleet_with_libvirt
from tests.lab.linux.domain import domain_xml


def set_limit(group, size):
    version_2 = group / "memory.max"
    (version_2 if version_2.exists() else group / "memory.limit_in_bytes").write_text(size)


@pytest.fixture
def cgroup():
    """A memory cgroup of 256 MiB, inside our own."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = dict(line.split(":", 2)[1:] for line in lines)
    is_v1 = "memory" in own
    parent = Path("/sys/fs/cgroup" + ("/memory" + own["memory"] if is_v1 else own[""]))
    group = parent / f"ferry-{os.getpid()}"
    if not os.access(parent, os.W_OK) or not (
        is_v1 or "memory" in (parent / "cgroup.subtree_control").read_text()
    ):
        pytest.skip("this user can't make a memory cgroup")
    group.mkdir()
    set_limit(group, "256M")
    yield group
    until(lambda: not (group / "cgroup.procs").read_text(), "its processes to end")
    group.rmdir()


def with_small_tmpfs(**more):
    """Host `b` has 24 MiB for all of its images."""
    bed = Agents(link_mbit=0, start=False, **more)
    folder = bed.b.run_dir / "small_images"
    system.mount("tmpfs", folder, "size=24m")
    bed.start_agents()
    return bed, folder


def refusal_to_create_like(vm, host):
    spec = vm.spec | {"vm": f"like-{vm.name}"}
    host.ask({"create": [{"spec": spec, "workload": json.dumps(vm.workload)}]})
    ends = lambda: [end for end in host.ask()["outcomes"] if end["vm"] == spec["vm"]]
    return until(ends, "the refusal to create it")[0]["reason"]


def allocated_bytes(host):
    [folder] = host.images()
    return (folder / "ferry-image").stat().st_blocks * 512


@sandboxed
def test_no_guest_comes_that_would_overflow_the_agents_cgroup(cgroup):
    bed = Agents(link_mbit=0)
    (cgroup / "cgroup.procs").write_text(str(bed.b.process.pid))
    resident = bed.boot(128, on=bed.b, accesses_per_s=200)
    for huge_pages in (True, False):
        vm = bed.boot(160, huge_pages=huge_pages, accesses_per_s=200)
        for mode in ("POSTCOPY", "HYBRID"):
            move = bed.move(vm, mode=mode)
            move.aborts(f"{cgroup.name} can spare")
            assert move.outcome(bed.a)["cause"] == "NO_MEMORY"
        assert "out of memory" in refusal_to_create_like(vm, bed.b)
    bed.move(bed.boot(16, accesses_per_s=200)).completes()
    resident.verify()


@both_modes
@sandboxed
def test_a_sparse_guest_is_refused_unless_its_data_fits(mode):
    bed, _ = with_small_tmpfs(overcommit=True)
    bed.move(bed.boot(32, huge_pages=False), mode=mode).aborts("its tmpfs can spare")
    mostly_empty = bed.boot(1024, huge_pages=False, zero_percent=99.5, pattern="idle")
    bed.move(mostly_empty, mode=mode).completes()


@pytest.mark.parametrize("overcommit, mib, zeros", [(True, 64, 75), (False, 20, 25)])
@sandboxed
def test_a_sparse_guest_that_was_handed_over_has_its_memory_even_after_a_crash(
    overcommit, mib, zeros
):
    bed, folder = with_small_tmpfs(hold=["half"], overcommit=overcommit)
    move = bed.move(bed.boot(mib, huge_pages=False, zero_percent=zeros, pattern="idle"))
    bed.reach("half")
    crash = bed.fault("crash", bed.b.name)
    fill(folder)
    bed.heal(crash)
    bed.release()
    move.completes()
    assert counter(bed.b, "pauses") == 0
    [image] = folder.glob("*/ferry-image")
    assert image.stat().st_blocks * 512 == (mib * (100 - zeros) // 100 if overcommit else mib) << 20


@sandboxed
def test_a_sparse_guest_that_outgrows_its_room_stays_on_its_source():
    bed, _ = with_small_tmpfs(hold=["half"], overcommit=True)
    vm = bed.boot(64, huge_pages=False, zero_percent=75, pattern="idle")
    move = bed.move(vm, mode="HYBRID")
    bed.reach("half")
    # As if it had touched all of its pages since they were copied.
    [image] = bed.a.images()
    system.run("fallocate", "--length=64M", image / "ferry-image")
    bed.release()
    move.aborts("its tmpfs can spare")


@pytest.mark.parametrize("origin", ["created", "moved"])
@sandboxed
def test_room_is_kept_for_a_sparse_guest_to_grow_even_by_a_new_agent(origin):
    bed, _ = with_small_tmpfs()
    empty = {"huge_pages": False, "zero_percent": 99, "pattern": "idle"}
    resident = bed.boot(16, on=bed.b if origin == "created" else bed.a, **empty)
    if origin == "moved":
        bed.move(resident).completes()

    def is_kept():
        vm = bed.boot(12, **empty)
        assert "its tmpfs can spare" in refusal_to_create_like(vm, bed.b)
        bed.move(vm).aborts("its tmpfs can spare")

    is_kept()
    [(_, _, pid)] = bed.b.guests()
    os.kill(pid, signal.SIGSTOP)  # so that it does not answer the next agent
    bed.heal(bed.fault("crash", bed.b.name))
    until(bed.b.ask, "the next agent")
    is_kept()
    os.kill(pid, signal.SIGCONT)
    until(lambda: resident.state(bed.b) == "RUNNING", "its adoption")
    is_kept()
    bed.move(resident, bed.c).completes()
    bed.move(bed.boot(12, **empty)).completes()


@both_modes
@pytest.mark.parametrize("overcommit", [True, False])
@sandboxed
def test_a_sparse_guest_arrives_with_memory_for_the_zeros_that_it_had_touched(mode, overcommit):
    bed = with_small_tmpfs(overcommit=True)[0] if overcommit else Agents(link_mbit=0)
    vm = bed.boot(16, huge_pages=False, zero_percent=75, pattern="idle")
    [folder] = bed.a.images()
    with open(folder / "ferry-image", "r+b", buffering=0) as image:  # as if it had read half
        os.pwrite(image.fileno(), image.read(8 << 20), 0)
    touched = allocated_bytes(bed.a)
    bed.move(vm, mode=mode).completes()
    assert 8 << 20 <= allocated_bytes(bed.b) == touched < 16 << 20


@both_modes
@sandboxed
def test_a_sparse_guest_takes_all_that_it_was_promised_on_a_tmpfs_that_can_fill(mode):
    bed, _ = with_small_tmpfs()
    bed.move(bed.boot(16, huge_pages=False, zero_percent=75, pattern="idle"), mode=mode).completes()
    assert allocated_bytes(bed.b) == 16 << 20


@with_linux
def test_a_domain_is_enrolled_where_it_runs_with_no_room_for_a_second_copy(cgroup):
    fleet = fleet_with_libvirt()
    host, virsh = fleet.a, fleet.a.libvirt.virsh
    until(lambda: "QEMU" in fleet.host(host.name).get("hypervisor", ""), "its hypervisor")
    (STORAGE / "web.xml").write_text(domain_xml("web", 256, 1))
    assert virsh("define", STORAGE / "web.xml") == virsh("start", "web") == ""
    until(lambda: "unknown_domains" in fleet.host(host.name), "the domain to be seen")
    (cgroup / "cgroup.procs").write_text(str(host.process.pid))
    fleet.must(f"vm enrol web --host {host.name} --libvirt '{host.libvirt.uri}'")
    until(lambda: fleet.vm("web")["enrolled"], "the enrolment")
    [image] = [folder / "ferry-image" for folder in host.images()]
    assert image.stat().st_blocks == 0

    assert virsh("destroy", "web") == ""
    set_limit(cgroup, "1G")  # as if that QEMU's memory had counted
    assert virsh("start", "web") == ""
    until(lambda: fleet.vm("web")["state"] == "running", "it to come under Ferry")
    until(lambda: image.stat().st_blocks * 512 >= image.stat().st_size, "its memory")


@pytest.mark.parametrize("agents_lost, is_refused", [(1, False), (3, True)])
@sandboxed
def test_a_reservation_that_keeps_killing_agents_is_given_up(agents_lost, is_refused):
    bed = Agents(hold=["prepare"], link_mbit=0)
    move = bed.move(bed.boot(16))
    bed.reach("prepare")
    crash = bed.fault("crash", bed.b.name)
    # As if it had died halfway, with no kill by the kernel since.
    [image] = bed.b.images()
    system.run("fallocate", "--punch-hole", "--length=8M", image / "ferry-image")
    (bed.b.run_dir / "guests" / image.name / "reserving").write_text(f"{agents_lost} {2**62}\n")
    bed.heal(crash)
    bed.release()
    move.aborts("killed while it reserved") if is_refused else move.completes()
