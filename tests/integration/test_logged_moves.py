"""A VM that Ferry started is pre-copied by QEMU's dirty log, where the kernel can't track it."""

import json

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import meddling, with_linux
from tests.integration.test_first_moves import SPLIT, WHOLE
from tests.integration.test_qualification import assert_same_images
from tests.integration.test_running_domains import await_movable
from tests.integration.test_stock_hosts import agents_with_qemu_10
from tests.integration.test_stock_hosts import qemu_10 as qemu_10  # a fixture

pytestmark = pytest.mark.usefixtures(qemu_10.__name__)

NESTS = "<cpu mode='custom' check='none'><model>qemu64</model><feature policy='require' name='svm'/></cpu>"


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
    assert bed.hypervisor(bed.a)["no_hybrid"] and bed.hypervisor(bed.a)["has_dirty_log"]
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
