"""Linux under libvirt moves with its memory, its disk, its connections and its clock."""

import os
import re
import time

import pytest

from tests.lab import system
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml
from tests.lab.run.mappings import huge_mapped_kib
from tests.integration.rigs.agents import both_modes, until
from tests.integration.rigs.real_vms import (
    STORAGE,
    LinuxAgents,
    block_in_the_load,
    meddling,
    with_linux,
)
from tests.integration.test_large_vms import nodes, regions

A, B = "r0h0", "r0h1"


@with_linux
def test_the_labs_linux_maps_its_devices_before_its_second_processor_runs():
    """Otherwise it hangs now and then as it boots: journal/bugs/suite-linux-never-boots.md."""
    bed = LinuxAgents()
    vm = bed.boot_linux(disk=bed.make_disk(), kernel_arguments="loglevel=7")
    alone, started, together = vm.console().partition("Booting Node 0 Processor 1")
    assert started and "virtio_blk" in alone
    assert "crng init done" in alone
    assert not re.search(r"\bpci|virtio", together)
    assert "ferry-lab: processors: 2" in together


@pytest.mark.parametrize("huge_pages", [True, False], ids=["dense", "sparse"])
@both_modes
@with_linux
def test_a_busy_vm_moves_there_and_back(mode, huge_pages):
    bed = LinuxAgents()
    vm = bed.boot_busy(huge_pages=huge_pages)
    for destination in (bed.b, bed.a):
        bed.move(vm, to=destination, mode=mode).completes()
        bed.virsh_shows(vm)


@with_linux
def test_a_disk_read_into_a_missing_page_waits_for_it():
    """With bulk transfer held, the first to touch each disk buffer is the host's kernel."""
    bed = LinuxAgents(hold=["postcopy"])
    vm = bed.boot_linux(disk=bed.make_disk(), loads=["disk"])
    rounds = lambda: int(
        f"disk 0\n{vm.console()}".rpartition("\n")[0].rpartition("disk ")[2].split()[0]
    )
    until(lambda: rounds() > 256, "the load to use every buffer")
    move = bed.move(vm)
    bed.reach("postcopy")
    vm.runs_on()
    before = rounds()
    until(
        lambda: vm.runs_on() or rounds() > before + 2 * 256, "every buffer to be read and checked"
    )
    assert not vm.report(bed.b).get("condition", {}).get("reason")
    bed.release()
    move.completes()
    assert vm.record(bed.b).waits


@with_linux
def test_the_pages_in_use_are_found_before_a_post_copy_move():
    bed = LinuxAgents(hold=["prepare"])
    vm = bed.boot_linux()
    vm.serve()
    log = os.open(f"/proc/{vm.pid(bed.a)}/fd/5", os.O_RDONLY)
    accessed = lambda: int.from_bytes(os.pread(log, vm.spec["pages"] // 8, 0)).bit_count()
    assert not accessed()
    move = bed.move(vm)
    until(lambda: accessed() > 100, "accessed bits")
    assert accessed() < vm.spec["pages"] / 4
    bed.release()
    move.completes()


@with_linux
def test_huge_mappings_get_dirty_a_page_at_a_time_and_come_back():
    bed = LinuxAgents(hold=["half", "handover"])
    vm = bed.boot_linux()
    vm.serve()
    assert huge_mapped_kib(vm.pid(bed.a))
    move = bed.move(vm, mode="HYBRID")
    bed.reach("half")
    vm.runs_on()
    bed.release("half")
    bed.reach("handover")  # pages are protected only just ahead of the copying
    assert huge_mapped_kib(vm.pid(bed.a)) == 0
    bed.release()
    move.completes()
    until(lambda: huge_mapped_kib(vm.pid(bed.b)) >= 150 * 1024, "the huge mappings to come back")


@with_linux
def test_full_storage_stops_the_vm_until_there_is_room():
    system.mount("tmpfs", STORAGE / "small", "size=4m")  # libvirtd sees no later mount
    bed = LinuxAgents()
    stop = "type='raw' error_policy='stop'"
    disk = disk_xml(bed.make_disk("small/disk")).replace("type='raw'", stop)
    xml = image.domain(bed.image, "web", 192, 2, loads=["disk"], devices=disk)
    vm = bed.create("web", xml, 192, 2, loads=["disk"])  # it may stop before it has booted
    reason = lambda: vm.report().get("condition", {}).get("reason", "")
    until(lambda: "No space left" in reason(), "the stop to be reported")
    system.run("mount", "-o", "remount,size=64m", STORAGE / "small")
    vm.runs_on()
    bed.move(vm).completes()


@with_linux
def test_device_state_of_megabytes_travels():
    bed = LinuxAgents()
    card = "<video><model type='vga'/><address type='pci' slot='9'/></video>"
    vm = bed.boot_linux(loads=["video"], devices=card)
    vm.runs_on()
    bed.move(vm).completes()
    vm.runs_on()


@pytest.mark.long
@with_linux
def test_a_long_cut_and_an_agents_crash_cost_no_data_no_connection_and_no_time():
    """On the HPET, a VM that is blocked for this long loses count of the time."""
    bed = LinuxAgents(hold=["postcopy"])
    vm = bed.boot_busy(kernel_arguments="clocksource=hpet")
    offset_s = vm.client.clock_error_s()
    move = bed.move(vm)
    bed.reach("postcopy")
    cut = bed.fault("cut", move.path)
    until(lambda: vm.record(bed.b).blocked, "a vCPU to block")
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: vm.state(bed.b) == "SPLIT", "the new agent to find its VM")
    time.sleep(35)
    assert vm.report(bed.b).get("condition", {}).get("trouble", "NONE") == "NONE"
    bed.release()
    move.resumes(bed.heal(cut))
    for host in (bed.b, bed.a):
        assert move.outcome(host)["result"] == "COMPLETED"
    until(lambda: abs(vm.client.clock_error_s() - offset_s) < 0.2, "the clock to be right again")
    assert time.time() - move.wait("finished")["time"] < 10
    vm.runs_on()
    vm.client.stop()
    vm.client.read_back()
    assert not vm.client.errors and not image.kernel_bugs(vm.console())
    assert max(end - start for start, end in vm.record(bed.b).waits) > 30


@with_linux
def test_an_agent_that_restarts_while_the_state_waits_for_a_page_carries_on():
    bed = LinuxAgents(hold=["postcopy"], flags={B: meddling("late_load")})
    vm = bed.boot_busy()
    move = bed.move(vm)
    cut = block_in_the_load(bed, move)
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: vm.state(bed.b) == "INCOMING", "the new agent to find its VM")
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()


@with_linux
def test_a_state_that_will_not_load_gives_the_vm_its_disk_and_its_clients_back():
    bed = LinuxAgents(flags={B: meddling("bad_state")})
    vm = bed.boot_busy()
    move = bed.move(vm)
    move.aborts("virtio-not")  # in QEMU's own words
    bed.virsh_shows(vm)
    assert move.lines("committed")
    assert "lock" in bed.create_tiny(bed.c, disk=STORAGE / "disk")
    bed.move(vm, to=bed.c).completes()


@with_linux
def test_a_vm_that_qemu_will_not_save_never_stops():
    bed = LinuxAgents()
    vm = bed.boot_linux(machine="pc")
    vm.serve(mib=1)
    move = bed.prepare(vm)
    vm.virsh("qemu-monitor-command", "--hmp", "device_add nvme,serial=1")
    move.repeat_order()
    move.aborts("nvme")
    assert "nvme" in bed.refusal_of(vm)
    assert [run.stop for run in vm.record(bed.a).runs] == [None]
    assert "nvme" in until(lambda: vm.condition().get("unmovable"), "the planner's reason")


@with_linux
def test_hybrid_mode_is_refused_where_writes_cannot_be_tracked():
    """No emulator's dirty log serves a VM with two NUMA nodes."""
    bed = LinuxAgents(flags={A: meddling("old_kernel")})
    assert "Linux 6.7" in bed.hypervisor(bed.a)["no_hybrid"]
    vm = bed.boot_busy(more=nodes(96, 96), regions=regions(96, 96))
    bed.move(vm, mode="HYBRID").aborts("Linux 6.7")
    bed.move(vm).completes()


@both_modes
@with_linux
def test_a_reboot_and_a_shutdown_in_mid_move_are_reported(mode):
    """In post-copy they come on the destination, with pages missing; in hybrid mode, on the source."""
    bed = LinuxAgents(hold=["half"])
    vm = bed.boot_linux()
    move = bed.move(vm, mode=mode)
    bed.reach("half")
    vm.press(image.REBOOT_PORT)
    vm.await_boot(2)
    vm.serve(mib=4)
    bed.release()
    move.completes()
    assert vm.report()["condition"]["reboots"] == 1

    vm.client.stop()
    waiting = bed.move(vm, to=bed.c, mode=mode, bandwidth_mbit=200)
    waiting.wait("started" if mode == "POSTCOPY" else "precopy_started")
    vm.press(image.POWER_OFF_PORT)
    home = bed.c if waiting.outcome(bed.b)["result"] == "COMPLETED" else bed.b
    until(lambda: vm.report(home)["condition"].get("trouble") == "SHUT_DOWN", "the shutdown")
    vm.host = home
    bed.virsh_shows(vm, "shut off")
