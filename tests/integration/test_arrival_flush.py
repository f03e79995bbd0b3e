"""A destination whose disk fails or hangs as it flushes an arriving TPM's state."""

import contextlib
import subprocess

from tests.integration.rigs.agents import until
from tests.integration.rigs.real_vms import LinuxAgents, with_linux
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab import sandbox

FAIL, HANG = "error=EIO", "delay_enter=1000s"


@contextlib.contextmanager
def flushes_of(pid, fault):
    """That also strikes the processes that it starts."""
    command = ["strace", "-f", "-e", "trace=syncfs", "-e", f"inject=syncfs:{fault}", f"-p{pid}"]
    with open(log := sandbox.ROOT / f"strace-{pid}", "w") as output:
        tracer = subprocess.Popen(command, stderr=output)
    until(lambda: "attached" in log.read_text(), "strace to attach")
    yield
    tracer.kill()
    tracer.wait()


@with_linux
def test_a_disk_that_fails_refuses_the_vm_and_one_that_hangs_holds_up_only_the_move():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(devices=TPM))
    with flushes_of(bed.b.process.pid, FAIL):
        bed.move(vm).aborts("can't flush")
    assert [run.stop for run in vm.record(bed.a).runs] == [None]
    bed.virsh_shows(vm)

    move = bed.prepare(vm)
    with flushes_of(vm.pid(bed.b), HANG):
        move.repeat_order()
        move.wait("started")
        bed.heal(bed.fault("crash", bed.b.name))
        until(lambda: "has yet to take" in vm.condition(bed.b).get("unmovable", ""), "the reason")
        assert [run.stop for run in vm.record(bed.b).runs] == [None]
        assert not move.lines("finished") and tpm_state(bed.a)
    move.completes()


@with_linux
def test_the_state_of_a_tpm_of_version_1_2_is_seen_to_arrive():
    bed = LinuxAgents(hosts_per_rack=2)
    old = "<tpm model='tpm-tis'><backend type='emulator' version='1.2'/></tpm>"
    assert not isinstance(vm := bed.create_tiny(devices=old), str), vm
    bed.move(vm).completes()
