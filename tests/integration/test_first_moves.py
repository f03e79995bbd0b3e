"""A domain that was enrolled as it ran is pre-copied, with QEMU's own dirty log for its last passes."""

import os
import signal
from pathlib import Path

import pytest

from tests.exactness import hosts as checked
from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import until
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.libvirt_relay import relay_messages
from tests.integration.rigs.log_scene import BEGINS, HOLDS, LOOKS, SPLIT, STOPS, WHOLE, LogScene
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, meddling, with_linux
from tests.integration.test_large_vms import nodes, regions
from tests.integration.test_running_domains import (
    MIB,
    await_movable,
    boot_plain,
    crash_process,
    enrol,
    freeze,
    monitor,
    own_qemu,
)
from tests.integration.test_stock_hosts import agents_with_qemu_10
from tests.integration.test_stock_hosts import qemu_10 as qemu_10  # a fixture
from tests.integration.test_upgrade import replace
from tests.lab import system
from tests.lab.linux import image, libvirt, newer_qemu
from tests.lab.linux.network import TenantNetwork

pytestmark = pytest.mark.usefixtures(qemu_10.__name__)


class Scene(LogScene):
    """A busy VM that is enrolled on `a`. Its commands to QEMU can be held up on their way."""

    def __init__(self, is_ballasted=False, **keys):
        super().__init__()
        make = LinuxAgents if is_ballasted else agents_with_qemu_10
        self.bed = bed = make(**{"link_mbit": 1000, "hosts_per_rack": 2} | keys)
        self.events = []  # that libvirtd has sent its clients
        relay_messages(bed.a, self._on_message, self.events.append)
        plain = boot_plain(bed, ["disk", "churn"], disk=bed.make_disk())
        self.vm = await_movable(enrol(bed, plain))
        if is_ballasted:
            self._pretend_kvm()
        until(lambda: self.vm.condition()["no_hybrid"] == "", "it to offer hybrid mode")
        await_movable(self.vm)

    def _pretend_kvm(self):
        """Changes `log_kind` in its notes, so the VM must never run on a destination."""
        offset, ballasted, loses_writes = 2120, b"\2", b"\3"
        freeze(process := self.vm.pid(self.bed.a))
        with open(f"/proc/{process}/fd/4", "r+b", buffering=0) as notes:
            assert os.pread(notes.fileno(), 1, offset) == loses_writes
            os.pwrite(notes.fileno(), ballasted, offset)
        crash_process(self.bed, self.vm)


def keepers():
    """The processes that would put a QEMU's settings back."""
    arguments = lambda pid: system.program_of(pid) and open(f"/proc/{pid}/cmdline").read()
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    found = [pid for pid in pids if system.program_of(pid) == "ferry-qemu"]
    return [pid for pid in found if "keep-settings" in (arguments(pid) or "")]


FORMS = ["whole", "put_off", "outrun", "late_list", "forgotten_bits"]


@pytest.mark.parametrize("form", [*FORMS, pytest.param("gone_back", marks=previous_release.needed)])
@with_linux
def test_it_arrives_byte_for_byte(form):
    """`late_list`: QEMU misses the deadline of its last list. `forgotten_bits`: both of the
    processes that have the dirty bits die after the commit. `gone_back`: the same, and the next
    ones are the previous release's."""
    keys = {"hold": ["residue", "handover"], "flags": {"r0h1": meddling("never_run")}}
    scene = Scene(link_mbit=200 if form == "outrun" else 1000, **keys)
    bed, vm = scene.bed, scene.vm
    memory = os.open(f"/proc/{own_qemu(vm)}/mem", os.O_RDONLY)
    address = int(monitor(vm, "gpa2hva 0").split()[-1], 16)

    if form == "late_list":
        scene.before(STOPS, do=lambda: scene.set_the_lists_link("down"))
    move = bed.move(vm, **(WHOLE if form in ("whole", "put_off") else SPLIT))
    if form == "put_off":
        bed.reach("residue")
        cut = bed.fault("cut", move.path)
        bed.release("residue")
        move.wait("handover_put_off")
        vm.runs_on()
        bed.heal(cut)
    bed.release("residue")
    bed.reach("handover")
    scene.set_the_lists_link("up")
    stopped = os.pread(memory, MIB << 20, address)
    if form == "gone_back":
        bed.a.programs = previous_release.PROGRAMS
    if form in ("forgotten_bits", "gone_back"):
        crash_process(bed, vm, with_agent=True)
    bed.release()
    assert move.outcome(bed.b)["result"] == "COMPLETED"
    assert move.wait("started").get("whole", False) == (form in ("whole", "put_off"))
    same = stopped == open(f"/proc/{vm.pid(bed.b)}/fd/4", "rb").read()
    assert same and len(stopped) == MIB << 20
    if form == "late_list":
        scene.has_happened()
        assert len(vm.record(bed.a).runs) == 2  # it was stopped afresh


@with_linux
def test_a_log_that_hurries_floods_neither_libvirtd_nor_the_socket_that_ferry_writes_to():
    """QEMU then tells of each of its passes. See journal/bugs/libvirt-dirty-log-floods-libvirtd.md."""
    scene = Scene()
    vm, states = scene.vm, []
    hurries, rests = b'{"max-bandwidth":8000000000}', b'{"max-bandwidth":2000}'

    def note_pace(message):
        if rests in message:
            states.clear()
        if hurries in message and not states:
            states.append(vm.virsh("domstate"))

    scene.on_each_message = note_pace
    scene.bed.move(vm, **WHOLE).completes()
    assert set(states) <= {"pmsuspended"}  # so Ferry had written its own event
    assert any(b"STOP" in event for event in scene.events)
    assert not any(b"MIGRATION_PASS" in event for event in scene.events)


@with_linux
def test_it_comes_back_as_it_was_from_a_refusal_and_from_a_crash_and_then_leaves():
    """An earlier migration has left settings in its QEMU."""
    scene = Scene(hosts_per_rack=3, flags={"r0h2": meddling("bad_state")})
    bed, vm = scene.bed, scene.vm
    left_on = [{"capability": name, "state": True} for name in ("xbzrle", "auto-converge")]
    scene.ask("migrate-set-capabilities", capabilities=left_on)
    assert vm.virsh("migrate-setmaxdowntime", 777) == vm.virsh("migrate-setspeed", 55) == ""
    before = scene.settings()

    scene.before(BEGINS, STOPS, do=lambda: None)
    bed.move(vm, to=bed.c, **WHOLE).aborts("did not load")
    scene.has_happened()
    until(lambda: scene.settings() == before, "QEMU's own settings")

    def kill_both():
        (keeper,) = keepers()
        for pid in keeper, vm.pid(bed.a):
            os.kill(pid, signal.SIGKILL)

    scene.before(BEGINS, HOLDS, do=kill_both)
    bed.move(await_movable(vm), **WHOLE).aborts()
    scene.has_happened()
    bed.virsh_shows(vm)
    until(lambda: scene.settings() == before, "QEMU's own settings")

    (move := bed.move(await_movable(vm), **WHOLE)).completes()
    assert move.wait("started")["whole"]
    until(lambda: not keepers(), "the keeper to end")


@with_linux
def test_a_frozen_process_does_not_hold_qemu_up_and_a_dead_ferry_does_not_hinder_virsh_migrate():
    scene = Scene()
    bed, vm = scene.bed, scene.vm
    before, process = scene.settings(), vm.pid(bed.a)
    scene.before(BEGINS, do=lambda: freeze(process))
    bed.move(vm, **WHOLE)
    scene.has_happened()
    until(lambda: scene.ask("query-migrate").get("status"), "the log to begin")
    # QEMU's main loop waits for its migration's thread here, before it refuses.
    assert monitor(vm, "device_add virtio-rng-pci,bus=pcie.0")
    scene.log_is("failed")
    vm.runs_on()

    crashes = [bed.fault("crash", host.name) for host in (bed.a, bed.b)]
    os.kill(process, signal.SIGKILL)
    until(lambda: scene.settings()[:2] == before[:2], "the keeper to put the settings back")
    bed.b.libvirt.virsh("destroy", vm.name)  # the waiting copy
    until(lambda: vm.name not in bed.b.libvirt.domains(), "the waiting copy to end")
    assert vm.virsh("migrate-setmaxdowntime", 20_000) == ""  # for a busy guest on a busy machine
    target = bed.b.libvirt.uri, f"tcp://{bed.b.place.address}"
    assert vm.virsh("migrate", "--live", "--unsafe", *target) == ""
    vm.runs_on()
    for crash in crashes:
        bed.heal(crash)


@with_linux
def test_a_suspension_that_completes_the_log_harms_neither_qemu_nor_its_disks():
    scene = Scene()
    bed, vm = scene.bed, scene.vm
    before = scene.settings()

    def suspend_and_resize():
        assert vm.virsh("suspend") == ""
        scene.log_is("completed")
        assert "error" in vm.virsh("blockresize", "vda", "40M")

    scene.before(BEGINS, LOOKS, do=suspend_and_resize)
    move = bed.move(vm, **WHOLE)
    scene.has_happened()
    until(lambda: scene.settings() == before, "QEMU's own settings")
    assert all(node["active"] for node in scene.ask("query-named-block-nodes"))
    assert vm.virsh("domstate", "--reason") == "paused (user)"
    scene.abort(move)
    assert vm.virsh("resume") == ""
    bed.move(await_movable(vm), **WHOLE).completes()


@with_linux
def test_its_log_ends_without_its_agent_and_its_move_goes_on_with_the_next():
    scene = Scene()
    bed, before = scene.bed, scene.settings()
    move = scene.move_with_lasting_log()
    crash = bed.fault("crash", bed.a.name)
    until(lambda: scene.settings() == before, "the log to be given up")
    bed.heal(crash)
    move.repeat_order()
    move.completes()
    assert move.wait("started")["whole"]


@with_linux
def test_it_gets_its_settings_back_if_libvirtd_dies_while_its_log_runs():
    scene = Scene()
    bed, vm, before = scene.bed, scene.vm, scene.settings()
    move = scene.move_with_lasting_log()
    bed.a.libvirt.kill()
    assert move.outcome(bed.a)["result"] == "ABORTED"
    vm.runs_on()
    bed.a.libvirt.start()
    move.aborts()
    until(lambda: scene.settings() == before, "QEMU's own settings")
    bed.move(await_movable(vm), **WHOLE).completes()


@pytest.mark.parametrize("emulator", ["installed", "10_with_two_nodes"])
@with_linux
def test_an_emulator_that_misses_writes_is_never_used_as_a_log(emulator):
    bed = (LinuxAgents if emulator == "installed" else agents_with_qemu_10)(hosts_per_rack=2)
    is_old = bed.hypervisor(bed.a)["qemu_version"].startswith("7.")
    plain = boot_plain(bed, (), more="" if is_old else nodes(63, 129))
    shape = {} if is_old else {"mib": 194, "regions": regions(63, 129)}
    vm = await_movable(enrol(bed, plain, **shape))
    assert "misses writes" in vm.condition()["no_hybrid"]
    bed.move(vm, **WHOLE).aborts("misses writes")


@with_linux
def test_qemu_7_2_runs_on_if_its_ballast_is_lifted_or_its_move_refused_and_is_handed_over_whole():
    if newer_qemu.is_installed():
        pytest.skip("this machine has no QEMU 7.2")
    flags = {"r0h1": meddling("never_run"), "r0h2": meddling("bad_state")}
    scene = Scene(is_ballasted=True, hosts_per_rack=3, flags=flags)
    bed, vm, before = scene.bed, scene.vm, scene.settings()

    def raise_the_limit():
        assert vm.virsh("migrate-setmaxdowntime", 1_000_000) == ""
        scene.log_is("completed")
        assert vm.virsh("migrate-setmaxdowntime", before[1]["downtime-limit"]) == ""

    scene.before(BEGINS, LOOKS, do=raise_the_limit)
    move = bed.move(vm, to=bed.c, **WHOLE)
    scene.has_happened()
    move.aborts()
    until(lambda: scene.settings() == before, "QEMU's own settings")

    bed.move(await_movable(vm), to=bed.c, **WHOLE).aborts("did not load")
    until(lambda: scene.settings() == before, "QEMU's own settings")

    move = bed.move(await_movable(vm), **WHOLE)
    assert move.outcome(bed.b)["result"] == "COMPLETED" and move.wait("started")["whole"]


@with_linux
def test_one_whose_log_keeps_failing_asks_for_postcopy():
    scene = Scene()
    scene.ask("migrate-set-parameters", **{"tls-creds": "left-over"})
    scene.bed.move(scene.vm, **WHOLE).aborts("keeps failing")
    until(lambda: "tls-creds" in scene.vm.condition()["no_hybrid"], "its host to say so")
    scene.bed.move(await_movable(scene.vm)).completes()


OLD_ONES = [
    pytest.param(name, marks=previous_release.needed)
    for name in ("destination", "controller", "agent", "ferry-qemu")
]


@pytest.mark.parametrize("old", ["nothing", *OLD_ONES])
@with_linux
def test_a_job_that_names_no_mode_precopies_it_unless_a_program_is_too_old_for_that(old):
    newer_qemu.mount()
    fleet = Fleet(flags={"default-mode": None}, start=False, hosts_per_rack=2)
    fleet.image, fleet.tenants = image.build(), TenantNetwork(fleet.hosts)
    fleet.new_name = lambda: "web"
    STORAGE.mkdir(exist_ok=True)
    libvirt.set_up(fleet.hosts, fleet.records, [fleet.image, STORAGE])
    machines = {"destination": fleet.b, "controller": fleet.controllers["c0"]}
    if old != "nothing":
        machines.get(old, fleet.a).programs = previous_release.PROGRAMS
    ours = Path(system.program("ferry-guest"))
    if old == "agent":
        fleet.a.flags["guest-program"] = ours  # and so the ferry-qemu beside it
    fleet.start()
    vm = boot_plain(fleet, ())
    until(lambda: "web" in fleet.ferry("enrol r0h0 --dry-run").stdout, "its host's census")
    fleet.must("enrol r0h0")
    if old == "ferry-qemu":
        fleet.a.programs = None
        replace(fleet.a, ours.parent)
    guests = lambda: (fleet.a.ask() or {}).get("guests", [])
    until(lambda: [each for each in guests() if "machine" in each.get("condition", {})], "a look")
    until(lambda: fleet.ferry("evacuate r0h0 --dry-run").returncode == 0, "a plan")
    fleet.must("evacuate r0h0 --whole-handover-ms 5000")
    (move,) = fleet.moves()
    is_precopied = old in ("nothing", "destination")
    assert move["mode"] == ("hybrid" if is_precopied else "postcopy"), move
    assert move.get("whole", False) == is_precopied == ("why_not_hybrid" not in move), move
    vm.runs_on()
    vm.client.stop()
    vm.client.read_back()
    assert not vm.client.errors


@pytest.mark.parametrize("host", ["qemu-10", "ballast"])
@with_linux
def test_copies_by_the_log_are_exact_and_are_not_if_a_part_is_left_out(host):
    if host == "ballast" and newer_qemu.is_installed():
        pytest.skip("this machine has no QEMU 7.2")
    whole, *partial = checked.BY_NAME[host]([(5, "nothing"), (5, "pass"), (2, "last")])
    assert whole.wrong_copies == 0 and all(each.wrong_copies for each in partial), (whole, partial)
