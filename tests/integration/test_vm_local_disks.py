"""A real VM's local disks move with it. No confirmed write is lost, no other file is harmed, and no
VM starts from a stale copy."""

import os
import signal

import pytest

from tests.integration import test_running_domains as plain
from tests.integration.rigs.agents import both_modes, until
from tests.integration.rigs.cli_fleet import answer
from tests.integration.rigs.local_vms import (
    LocalAgents,
    check_ledger,
    disk_mib_sent,
    local_disk,
    make_overlay,
    monitor,
    position_of,
    reach_mib,
    reach_round,
)
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import LinuxVm, with_linux
from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import LOCAL_DIR
from tests.lab.linux import image, ledger
from tests.lab.linux.domain import disk_xml
from tests.lab.linux.tenants import console_of
from tests.lab.plan.scenario import Fleet

DATA_MIB = 48
# Fills a buffer. Then, at each tick, it writes that over the rest of the disk's first 2 MiB.
REWRITES = bytes.fromhex(
    "31c08ed8b800108ec031ffb90040fcf3abfbf4c7063a7c01"
    "00b80043b280be327ccd1383063a7c40813e3a7cc00f72e9ebdf"
    "10004000000000100000000000000000"
)


def boot_ledger(bed: LocalAgents) -> LinuxVm:
    ledger.make_disk(bed.a.pool_dir / "db/disk", 256, DATA_MIB)
    vm = bed.boot_linux(vcpus=1, devices=local_disk("db/disk"), loads=["ledger"])
    vm.runs_on()
    return vm


def tiny_on_a_base(bed: LocalAgents, name: str = "tiny") -> LinuxVm:
    if not (bed.a.pool_dir / "bases/base").exists():
        ledger.make_disk(bed.a.pool_dir / "bases/base", 32, 16)
    make_overlay(bed.a.pool_dir / name / "disk.qcow2", "../bases/base")
    return bed.create_tiny(devices=local_disk(f"{name}/disk.qcow2", format="qcow2"))


def tiny_that_outruns_its_link(bed: LocalAgents) -> LinuxVm:
    """It needs a hundredth of a processor to write 10 Mbit/s."""
    sector = REWRITES.ljust(510, b"\0") + b"\x55\xaa"
    (bed.a.pool_dir / "disk").write_bytes(sector.ljust(2 << 20, b"\0"))
    vm = bed.create_tiny(devices=local_disk("disk"))
    until(lambda: monitor(vm, "query-blockstats")[0]["stats"]["wr_bytes"], "its first write")
    return vm


def write_limit_of(vm: LinuxVm) -> int:
    return monitor(vm, "query-block")[0]["inserted"]["bps_wr"]


def leaves_nothing_in_qemu(vm: LinuxVm) -> None:
    def is_clean() -> bool:
        nodes = monitor(vm, "query-named-block-nodes")
        names = str([(node["node-name"], node.get("dirty-bitmaps")) for node in nodes])
        return "ferry-" not in names and not (
            monitor(vm, "query-block-exports") or write_limit_of(vm)
        )

    until(is_clean, "the move's bitmaps and limit to go")


@both_modes
@with_linux
def test_a_raw_disk_arrives_through_a_reset_and_a_crash_of_each_agent(mode: str) -> None:
    bed = LocalAgents(hold=["finish"])
    vm = boot_ledger(bed)
    move = bed.move_disks(vm, mode=mode, bandwidth_mbit=80)
    reach_mib(move, 4)
    has_qemu, has_path = bool(bed.b.libvirt.domains()), (bed.b.pool_dir / "db").exists()
    assert position_of(move)["round"] > 0 or not (has_qemu or has_path)
    bed.b.reset_connections(bed.a)
    for host, mib in ((bed.b, 16), (bed.a, 28)):
        reach_mib(move, mib)
        bed.heal(bed.fault("crash", host.name))
    move.repeat_order()
    bed.b.ask({"bandwidths": [{"migration": move.id, "mbit": 0}]})
    bed.release()
    move.completes()
    bed.marks_become(vm, "SET_ASIDE")
    assert not (bed.a.pool_dir / "db/disk").exists()

    bed.move_disks(vm, to=bed.a, mode=mode).completes()
    bed.end(vm)
    disk = bed.a.pool_dir / "db/disk"
    confirmed = check_ledger(disk, DATA_MIB, vm.console())
    assert disk.stat().st_blocks * 512 < ((DATA_MIB + 4) << 20) + (confirmed + 200) * ledger.BLOCK


@with_linux
def test_an_enrolled_vm_moves_with_a_growing_overlay_a_config_drive_and_a_shared_disk() -> None:
    bed = LocalAgents()
    ledger.make_disk(bed.a.pool_dir / "bases/base", 1024, DATA_MIB)
    make_overlay(bed.a.pool_dir / "db/disk.qcow2", "../bases/base")
    (bed.a.pool_dir / "db/config").write_bytes(config := os.urandom(3 * 2048))
    devices = local_disk("db/disk.qcow2", format="qcow2") + disk_xml(bed.make_disk(), "vdb")
    devices += disk_xml(LOCAL_DIR / "db/config", "vdc", inside="<readonly/>")
    vm = plain.await_movable(plain.enrol(bed, plain.boot_plain(bed, ["ledger"], devices=devices)))
    with bed.in_rounds(vm, mode="POSTCOPY") as move:
        reach_mib(move, 8)
        cut = bed.fault("cut", move.path)
        vm.runs_on()
        bed.heal(cut)
        reach_round(move, 2)
        bed.a.libvirt.kill()
        until(lambda: vm.condition()["unmovable"], "it to miss libvirtd")
        bed.a.libvirt.start()
        plain.await_movable(vm)
        reach_round(move, position_of(move)["round"] + 2)
    move.completes()
    bed.marks_become(vm, "SET_ASIDE")
    vm.client.stop()
    bed.end(vm)
    system.run("qemu-img", "check", "-q", str(bed.b.pool_dir / "db/disk.qcow2"))
    check_ledger(bed.b.pool_dir / "db/disk.qcow2", DATA_MIB, vm.console())
    for host in bed.a, bed.b:
        assert (host.pool_dir / "db/config").read_bytes() == config
        assert (host.pool_dir / "bases/base").exists()


@with_linux
def test_a_base_is_sent_once_and_a_discard_stays_a_hole() -> None:
    bed = LocalAgents()
    first, second = tiny_on_a_base(bed, "first"), tiny_on_a_base(bed, "second")
    (move := bed.move_disks(first)).completes()
    assert 16 <= disk_mib_sent(move) < 18
    (move := bed.move_disks(second)).completes()
    assert disk_mib_sent(move) < 2

    disk = ledger.make_disk(bed.a.pool_dir / "raw", 64, 64)
    vm = bed.create_tiny(devices=local_disk("raw"))
    with bed.in_rounds(vm) as move:
        reach_round(move, 1)
        device = monitor(vm, "query-block")[0]["qdev"]
        vm.virsh("qemu-monitor-command", "--hmp", f'qemu-io -d {device} "discard 0 8M"')
        assert disk.stat().st_blocks * 512 <= 56 << 20
        expected = disk.read_bytes()
    move.completes()
    assert (bed.b.pool_dir / "raw").read_bytes() == expected
    assert (bed.b.pool_dir / "raw").stat().st_blocks * 512 <= 56 << 20


@pytest.mark.parametrize("taken", ["tiny/disk.qcow2", "bases/base"])
@with_linux
def test_another_file_at_one_of_its_paths_is_left_alone(taken: str) -> None:
    bed = LocalAgents()
    vm = tiny_on_a_base(bed)
    other = ledger.make_disk(bed.b.pool_dir / taken, 32, 1)
    before = other.read_bytes()
    bed.move_disks(vm).aborts("another file at")
    assert other.read_bytes() == before
    assert (bed.a.pool_dir / "tiny/disk.qcow2").exists()
    leaves_nothing_in_qemu(vm)


@with_linux
def test_a_move_that_does_not_name_its_local_disks_is_refused() -> None:
    bed = LocalAgents()
    vm = tiny_on_a_base(bed)
    assert "local disks" in bed.refusal_of(vm)


@with_linux
def test_a_vm_that_is_given_back_after_its_commit_keeps_its_disk_and_moves_later() -> None:
    bed = LocalAgents(hold=["handover"])
    vm = boot_ledger(bed)
    move = bed.move_disks(vm)
    bed.reach("handover")
    move.tell(bed.b, "ABORT")
    until(lambda: (move.report(bed.b) or {}).get("state") != "PREPARING", "the refusal")
    bed.release()
    move.aborts()
    bed.marks_become(vm, "SET_ASIDE")
    assert not (bed.b.pool_dir / "db/disk").exists()
    leaves_nothing_in_qemu(vm)
    bed.move_disks(vm).completes()
    bed.end(vm)
    check_ledger(bed.b.pool_dir / "db/disk", DATA_MIB, vm.console())


@pytest.mark.parametrize("point, has_it", [("handover", "source"), ("finish", "destination")])
@with_linux
def test_after_a_loss_of_power_only_the_true_copy_can_be_started(point: str, has_it: str) -> None:
    bed = LocalAgents(hold=[point])
    vm = boot_ledger(bed)
    move = bed.move_disks(vm)
    bed.reach(point)
    if has_it == "destination":
        vm.runs_on()
    for outage in [bed.fault("power_off", host.name) for host in (bed.a, bed.b)]:
        bed.heal(outage)
    has_path = lambda: [host for host in (bed.a, bed.b) if (host.pool_dir / "db/disk").exists()]
    until(lambda: has_path() == [bed.b] * (has_it == "destination"), "the doubtful copies to go")
    bed.await_libvirt(bed.a)
    assert "db/disk" in str(refusal := bed.create_tiny(devices=local_disk("db/disk"))), refusal
    assert not bed.a.ask({"service": "DRAINING"})["safe_to_reboot"]

    state = "CURRENT" if has_it == "source" else "SET_ASIDE"
    order = {"vm": vm.name, "generation": 1, "state": state, "deletes_files": True}
    bed.a.ask({"settle_disks": [order]})
    until(lambda: bed.a.ask()["safe_to_reboot"], "the source to be safe")
    assert has_path() == [getattr(move, has_it)]
    check_ledger(has_path()[0].pool_dir / "db/disk", DATA_MIB, vm.console())


@with_linux
def test_a_vm_that_outruns_its_link_moves_only_if_it_may_be_slowed_and_never_is_in_a_cut() -> None:
    bed = LocalAgents()
    vm = tiny_that_outruns_its_link(bed)
    move = bed.move_disks(vm, bandwidth_mbit=10)
    move.aborts("as fast as they are copied")
    assert not int(move.outcome(bed.a)["last_report"]["writes_slowed_ms"])

    with bed.in_rounds(vm, bandwidth_mbit=10, may_slow_writes=True) as move:
        until(lambda: write_limit_of(vm), "its writes to be limited")
        cut = bed.fault("cut", move.path)
        until(lambda: not write_limit_of(vm), "the limit to lapse")
        bed.heal(cut)
        bed.b.ask({"bandwidths": [{"migration": move.id, "mbit": 0}]})
    move.completes()
    assert int(move.outcome(bed.a)["last_report"]["writes_slowed_ms"]) > 0
    leaves_nothing_in_qemu(vm)


@with_linux
def test_a_ferry_qemu_that_crashes_in_a_round_leaves_no_bitmap_and_no_limit() -> None:
    bed = LocalAgents()
    vm = tiny_that_outruns_its_link(bed)
    with bed.in_rounds(vm, bandwidth_mbit=10, may_slow_writes=True) as move:
        vm.await_untied()
        old = vm.pid(bed.a)

        def is_caught_with_its_limit() -> bool:
            plain.freeze(old)
            if not (limit := write_limit_of(vm)):
                os.kill(old, signal.SIGCONT)
            return bool(limit)

        until(lambda: write_limit_of(vm) and is_caught_with_its_limit(), "its limit")
        plain.crash_process(bed, vm)
        move.aborts()
    leaves_nothing_in_qemu(vm)
    bed.move_disks(plain.await_movable(vm)).completes()


@pytest.mark.parallel
def test_a_leader_plans_and_moves_a_vm_with_local_disks_and_deleting_it_spares_them() -> None:
    def check() -> None:
        shape = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=512, pools=True)
        fleet = Deployment(shape, real_vms=True)
        fleet.start()
        os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
        source, destination = fleet.hosts.values()
        ledger.make_disk(source.pool_dir / "db/disk", 256, DATA_MIB)
        hardware = {"loads": ["ledger"], "devices": local_disk("db/disk")}
        (path := sandbox.ROOT / "db.xml").write_text(
            image.domain(image.build(), "db", 192, 1, **hardware)
        )
        ferry("vm", "create", "db", "--host", source.name, "--domain", path)
        until(lambda: ledger.lines(console_of("db")), "its first writes")
        until(lambda: answer("vm", "show", "db").get("pool") == "local", "its disks to be known")
        request = {"kind": "evacuate", "hosts": [source.name]}
        plan = fleet.api.insist("POST", "/v1/jobs", request | {"dry_run": True})
        assert "disk_mib" in str(plan), plan
        job = fleet.api.insist("POST", "/v1/jobs", request)["id"]
        ended = until(lambda: "ended_at" in (now := fleet.api.get(f"/v1/jobs/{job}")) and now, "it")
        assert ended["state"] == "completed", ended
        assert not (source.pool_dir / "db/disk").exists()
        ferry("vm", "delete", "db", "--yes")
        until(lambda: not destination.guests(), "its end")
        check_ledger(destination.pool_dir / "db/disk", DATA_MIB, console_of("db"))

    if reason := image.missing_rights():
        pytest.skip(reason)
    image.build()
    sandbox.run(check)
