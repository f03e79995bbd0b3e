"""A VM that Ferry started is pre-copied by QEMU's dirty log, where the kernel can't track it."""

import fcntl
import json
import os
import signal
import struct

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.log_scene import BEGINS, LOOKS, SPLIT, STOPS, WHOLE, LogScene
from tests.integration.rigs.monitor_tap import tapped
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, meddling, with_linux
from tests.integration.test_libvirt_handover import lessee_of
from tests.integration.test_qualification import assert_same_images
from tests.integration.test_running_domains import await_movable
from tests.integration.test_stock_hosts import agents_with_qemu_10
from tests.integration.test_stock_hosts import qemu_10 as qemu_10  # a fixture
from tests.lab import system
from tests.lab.linux import newer_qemu
from tests.lab.linux.domain import disk_xml, domain_xml

pytestmark = pytest.mark.usefixtures(qemu_10.__name__)

NESTS = "<cpu mode='custom' check='none'><model>qemu64</model><feature policy='require' name='svm'/></cpu>"

# At each tick it counts, and writes itself to the second sector under the head that is at 0x7e03.
# If a port is at 0x7e00, it then clears that, and writes the byte at 0x7e02 to that port.
PUPPET = bytes.fromhex(
    "31c0 8ed8 8ec0 fb f4 ff06007d b80103 bb007c b90200 b280 8a36037e cd13"
    "8b16007e 85d2 74e1 a0027e c706007e0000 ee ebd5"
)
PANIC, WATCHDOG = (0x505, 1, 0), (0x443, 15, 0)
FILL_THE_STORAGE, NOTHING = (0, 0, 1), (0, 0, 0)
LIFTS = b'"downtime-limit":2000000'  # the ballast, at which QEMU 7.2 stops the VM


class Scene(LogScene):
    """A tiny VM on `a`, which does what the test tells it to. With `is_ballasted` it passes for one
    under KVM, though its log loses writes, so nothing may rest on its pages after a move."""

    def __init__(self, is_ballasted=False, has_leases=False, flags=None, **keys):
        super().__init__()
        if is_ballasted and newer_qemu.is_installed():
            pytest.skip("this machine has no QEMU 7.2")
        self._is_ballasted = is_ballasted
        self.stops = LIFTS if is_ballasted else STOPS
        system.mount("tmpfs", STORAGE / "small", "size=4k")  # libvirtd sees no later mount
        self.disk = STORAGE / "small/disk"
        self.disk.write_bytes(PUPPET.ljust(510, b"\0") + b"\x55\xaa")
        os.truncate(self.disk, 1 << 20)
        make = LinuxAgents if is_ballasted else agents_with_qemu_10
        flags = {"r0h0": tapped(self._on_command)} | (flags or {})
        self.bed = bed = make(**{"hosts_per_rack": 2, "flags": flags} | keys)
        for host in bed.hosts.values() if has_leases else ():
            host.libvirt.use_lock_manager()
            bed.await_libvirt(host)
        devices = disk_xml(self.disk).replace("type='raw'", "type='raw' error_policy='stop'")
        devices += "<panic model='isa'/><watchdog model='ib700' action='pause'/>"
        if is_ballasted:
            devices += (
                "<graphics type='vnc' listen='127.0.0.1'/><video><model type='none'/></video>"
            )
        self.vm = bed.create_tiny(devices=devices, nic=True, more="<on_crash>preserve</on_crash>")
        self.writes_its_disk()
        assert self.has_its_disk()
        bed.virsh_shows(await_its_log(self.vm))

    def _on_command(self, command):
        self._on_message(command)
        # Both answers begin with `enabled`.
        return command.replace(b"query-kvm", b"query-vnc") if self._is_ballasted else None

    def tell(self, order):
        with open(f"/proc/{self.vm.pid(self.vm.host)}/fd/4", "r+b", buffering=0) as image:
            os.pwrite(image.fileno(), struct.pack("<HBB", *order), 0x7E00)

    def writes_its_disk(self):
        stamp = lambda: self.disk.read_bytes()[512:1024]
        before = stamp()
        until(lambda: stamp() != before, "the VM to write its disk")

    def has_its_disk(self):
        """QEMU locks byte 101 of each disk that it may write."""
        layout = "hhqqi4x"  # struct flock
        with open(self.disk, "rb") as file:
            lock = fcntl.fcntl(
                file, fcntl.F_GETLK, struct.pack(layout, fcntl.F_WRLCK, 0, 101, 1, 0)
            )
        return struct.unpack(layout, lock)[0] != fcntl.F_UNLCK

    def gives_its_disk_up(self):
        until(lambda: not self.has_its_disk(), "QEMU to complete its log")


def ask(vm, command):
    return json.loads(vm.virsh("qemu-monitor-command", json.dumps({"execute": command})))["return"]


def what_a_log_leaves(vm):
    """The capabilities that are on, and the nodes that are Ferry's."""
    on = [each["capability"] for each in ask(vm, "query-migrate-capabilities") if each["state"]]
    nodes = [node["node-name"] for node in ask(vm, "query-named-block-nodes")]
    return on, [name for name in nodes if name.startswith("ferry-")]


def await_its_log(vm):
    until(lambda: vm.condition().get("no_hybrid") == "", "it to offer hybrid mode by QEMU's log")
    return await_movable(vm)


@pytest.mark.parametrize("keys", [WHOLE, SPLIT], ids=["whole", "split"])
@with_linux
def test_it_leaves_a_host_with_an_old_kernel_byte_for_byte(keys):
    flags = {"r0h0": meddling("old_kernel"), "r0h1": meddling("never_run")}
    bed = agents_with_qemu_10(link_mbit=1000, hosts_per_rack=2, flags=flags)
    host = bed.hypervisor(bed.a)
    assert host["no_hybrid"] and "QEMU's dirty log" in host["offers"]
    vm = await_its_log(bed.boot_busy())
    moves = []
    assert_same_images(bed, vm, lambda: moves.append(bed.move(vm, **keys)) or moves[0])
    assert moves[0].wait("started").get("whole", False) == (keys == WHOLE)


@with_linux
def test_one_that_can_run_vms_comes_back_from_a_refusal_and_moves_whole_twice():
    flags = {"r0h2": meddling("bad_state")}
    bed = agents_with_qemu_10(link_mbit=1000, hosts_per_rack=3, flags=flags)
    vm = await_its_log(bed.boot_busy(more=NESTS))
    before = what_a_log_leaves(vm)
    bed.move(vm, to=bed.c, **WHOLE).aborts("did not load")
    until(lambda: what_a_log_leaves(vm) == before, "QEMU's own settings")
    for destination in bed.b, bed.a:
        (move := bed.move(await_its_log(vm), to=destination, **WHOLE)).completes()
        assert move.wait("started")["whole"]


@with_linux
def test_one_that_is_suspended_asks_for_postcopy_until_it_is_resumed():
    bed = agents_with_qemu_10(hosts_per_rack=2, flags={"r0h0": meddling("old_kernel")})
    vm = await_its_log(bed.create_tiny())
    assert vm.virsh("suspend") == ""
    until(lambda: "suspended" in vm.condition()["no_hybrid"], "it to ask for post-copy")
    assert vm.virsh("resume") == ""
    await_its_log(vm)


@with_linux
def test_a_host_whose_kernel_can_track_keeps_that_tracker():
    bed = agents_with_qemu_10(hosts_per_rack=2)
    if bed.hypervisor(bed.a).get("no_hybrid"):
        pytest.skip("this machine's kernel can't track writes")
    assert "no_hybrid" not in await_movable(bed.create_tiny()).condition()


both_logs = pytest.mark.parametrize("is_ballasted", [False, True], ids=["qemu_10", "ballast"])


@with_linux
def test_one_whose_last_list_is_late_is_stopped_afresh_and_arrives_byte_for_byte():
    scene = Scene(hold=["handover"], flags={"r0h1": meddling("never_run")})
    bed, vm = scene.bed, scene.vm

    def move():
        scene.before(BEGINS, STOPS, do=lambda: scene.set_the_lists_link("down"))
        begun = bed.move(vm, **SPLIT)
        bed.reach("handover")
        scene.set_the_lists_link("up")
        bed.release()
        return begun

    assert_same_images(bed, vm, move)
    scene.has_happened()
    assert len(vm.record(bed.a).runs) == 2


@both_logs
@with_linux
def test_one_with_a_lease_has_it_back_after_a_refusal_and_then_takes_it_along(is_ballasted):
    bad = {"r0h2": meddling("bad_state")}
    scene = Scene(is_ballasted, has_leases=True, hosts_per_rack=3, flags=bad)
    bed, vm, before = scene.bed, scene.vm, what_a_log_leaves(scene.vm)
    scene.before(BEGINS, scene.stops, do=lambda: None)
    bed.move(vm, to=bed.c, **WHOLE).aborts("did not load")
    scene.has_happened()
    scene.writes_its_disk()
    assert lessee_of(scene.disk, bed) is bed.a
    until(lambda: what_a_log_leaves(vm) == before, "QEMU's own settings")
    (move := bed.move(await_its_log(vm), **WHOLE)).completes()
    assert move.wait("started")["whole"] and lessee_of(scene.disk, bed) is bed.b


@pytest.mark.parametrize(
    "crash, moment", [(PANIC, "stop"), (WATCHDOG, "log")], ids=["panic", "watchdog"]
)
@with_linux
def test_a_crash_that_completes_the_log_is_not_hidden(crash, moment):
    scene = Scene()
    bed, vm, before = scene.bed, scene.vm, what_a_log_leaves(scene.vm)

    def do():
        scene.tell(crash)
        scene.gives_its_disk_up()

    # The covers come off in the stop, after the last look for a crash.
    commands = [b'"remove-fd"', b'"max-bandwidth"'] if moment == "stop" else [LOOKS]
    scene.before(BEGINS, *commands, do=do)
    move = bed.move(vm, **WHOLE)
    scene.has_happened()
    until(lambda: "crashed" in vm.condition().get("reason", ""), "the crash to be reported")
    scene.abort(move)
    until(lambda: what_a_log_leaves(vm) == before and scene.has_its_disk(), "QEMU to be as it was")
    assert not ask(vm, "query-status")["running"] and len(vm.record(bed.a).runs) == 1


@with_linux
def test_full_storage_that_completes_the_log_stops_the_vm_only_until_there_is_room():
    scene = Scene()
    bed, vm, before = scene.bed, scene.vm, what_a_log_leaves(scene.vm)

    def do():
        scene.tell(FILL_THE_STORAGE)
        scene.gives_its_disk_up()

    scene.before(BEGINS, LOOKS, do=do)
    move = bed.move(vm, **WHOLE)
    scene.has_happened()
    until(lambda: "No space left" in vm.condition().get("reason", ""), "the stop to be reported")
    scene.abort(move)
    system.run("mount", "-o", "remount,size=1m", scene.disk.parent)
    scene.tell(NOTHING)
    scene.writes_its_disk()
    until(lambda: what_a_log_leaves(vm) == before, "QEMU's own settings")
    bed.move(await_its_log(vm), **WHOLE).completes()
    scene.writes_its_disk()


@with_linux
def test_a_suspension_that_completes_the_log_harms_neither_qemu_nor_its_disk():
    scene = Scene()
    bed, vm, before = scene.bed, scene.vm, what_a_log_leaves(scene.vm)

    def do():
        assert vm.virsh("suspend") == ""
        scene.gives_its_disk_up()
        assert "error" in vm.virsh("blockresize", "vda", "2M")

    scene.before(BEGINS, LOOKS, do=do)
    move = bed.move(vm, **WHOLE)
    scene.has_happened()
    until(lambda: what_a_log_leaves(vm) == before and scene.has_its_disk(), "QEMU to be as it was")
    assert vm.virsh("domstate", "--reason") == "paused (user)"
    scene.abort(move)
    assert vm.virsh("resume") == ""
    bed.move(await_its_log(vm), **WHOLE).completes()
    scene.writes_its_disk()


@with_linux
def test_one_with_holes_on_a_host_that_overcommits_moves_by_postcopy_and_does_not_grow():
    flags = {"r0h0": meddling("old_kernel") | {"overcommit": "true"}}
    bed = agents_with_qemu_10(hosts_per_rack=2, flags=flags)
    vm = bed.create("idle", domain_xml("idle", 64, 1), 64, 1, huge_pages=False)
    until(lambda: "overcommits" in vm.condition().get("no_hybrid", ""), "it to ask for post-copy")
    bed.move(await_movable(vm), **WHOLE).aborts("overcommits")
    assert os.stat(f"/proc/{vm.pid(bed.a)}/fd/4").st_blocks * 512 < 32 << 20
    bed.move(vm).completes()


@both_logs
@with_linux
def test_a_successor_clears_away_the_log_of_a_ferry_qemu_that_has_crashed(is_ballasted):
    scene = Scene(is_ballasted)
    bed, vm, before = scene.bed, scene.vm, scene.settings()
    vm.await_untied()
    move, old = scene.move_with_lasting_log(), vm.pid(bed.a)
    os.kill(old, signal.SIGKILL)
    vm.await_successor_of(old)
    scene.abort(move)
    scene.writes_its_disk()
    until(lambda: scene.settings() == before, "QEMU's own settings")
    bed.move(await_its_log(vm), **WHOLE).completes()
