"""A source has "the only saved TPM" of a VM. The VM's next move is aborted, and that source erases the state all the same.

The VM is back on the host whose flush failed, so no disk is known to have its TPM's state. With `flush` the next move is not aborted,
but its destination fails to flush too. Breaks P196 and P175. With `control` the next move only waits at its handover.
Cause: Source::offer hands the withheld proof on, and DestinationRecord::proofs shows earlier proofs in every phase but kPrepared.

With `off` the VM is shut down instead. The source stops saying what it has, and its evacuation fails for "a lost guest".
The VM can't be started again. Cause: keeps_only_files and the proof both need the guest's process.
"""

import os
import signal
import sys

from enrolled_rig import CONTROL, await_movable, qemu_of, real_fleet
from fleet import until, within
from libvirt_rig import run
from small_vms import one_line

from tests.integration.rigs.real_vms import LinuxVm
from tests.integration.test_arrival_flush import FAIL, flushes_of
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab.linux.domain import domain_xml


def leave_the_only_copy_behind(fleet):
    xml = domain_xml("web", 32, 1, devices=TPM)
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": fleet.a.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    await_movable(fleet, vm := LinuxVm({"vm": "web"}, {}, fleet.a))
    fleet.submit({"kind": "migrate", "vm": "web", "destination": fleet.b.name})
    fleet.reach("handover")
    with flushes_of(vm.pid(fleet.b), FAIL):
        fleet.release()
        until(lambda: "can't flush" in fleet.vm("web").get("unmovable", ""), "the flush", 60)
    start, source = fleet.a.crash(), lambda: fleet.host(fleet.a.name)
    until(lambda: not source()["reachable"], "its silence", 30)
    fleet.must(f"host declare-dead {fleet.a.name} --yes")
    until(lambda: "ended_at" in fleet.api.get(fleet.job_path), "the move's end", 60)
    start()
    until(lambda: source()["state"] == "quarantined", "its return", 30)
    fleet.must(f"host uncordon {fleet.a.name}")
    until(lambda: "only saved TPM" in source().get("blocker", ""), "it to say what it has", 30)
    return vm


def shut_down(fleet):
    assert fleet.b.libvirt.virsh("destroy", "web") == ""
    until(lambda: fleet.vm("web")["state"] == "shut_down", "its end", 30)
    blocker = lambda: fleet.host(fleet.a.name).get("blocker", "")
    says_why = within(10, lambda: "started again or deleted" in blocker())
    done = fleet.ferry(f"vm enrol web --host {fleet.b.name} --libvirt {fleet.b.libvirt.uri}")
    if done.returncode != 0:
        return f"the VM can't be started again ({one_line(done.stderr)})"
    if not says_why:
        return "its first host did not say why it kept an image"
    until(lambda: fleet.vm("web").get("enrolled"), "the enrolment", 60)
    assert fleet.b.libvirt.virsh("start", "web") == ""
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    if (done := fleet.ferry(f"evacuate {fleet.a.name} --timeout 60")).returncode != 0:
        return f"its first host's evacuation says: {one_line(done.stderr)}"
    until(lambda: not fleet.a.libvirt.domains(), "its first host to forget it", 60)
    if within(3, lambda: not tpm_state(fleet.a)):
        return f"{fleet.a.name} has erased the only saved TPM"


def check():
    fleet = real_fleet(hold=["handover"], hosts_per_rack=3)
    vm, third = leave_the_only_copy_behind(fleet), fleet.hosts["r0h2"]
    if "off" in sys.argv:
        return shut_down(fleet)
    is_erased = lambda: not tpm_state(fleet.a)
    fleet.hold_again("handover")
    fleet.submit({"kind": "migrate", "vm": "web", "destination": third.name})
    fleet.reach("handover")
    if CONTROL:
        within(5, is_erased)
    elif "flush" in sys.argv:
        with flushes_of(vm.pid(third), FAIL):
            fleet.release()
            within(10, is_erased)
    else:
        os.kill(fleet.b.process.pid, signal.SIGSTOP)  # so the leader hears of the refusal first
        os.kill(qemu_of(vm, third), signal.SIGKILL)
        fleet.ferry(f"job cancel {fleet.job_id}")
        within(5, is_erased)
        os.kill(fleet.b.process.pid, signal.SIGCONT)
        fleet.release()
        until(lambda: fleet.moves("&state=aborted"), "the move to be aborted", 60)
        within(3, is_erased)
    if is_erased():
        return (
            f"{fleet.a.name} has erased the only saved TPM, though the VM's next move "
            f"is {fleet.moves()[-1]['state']} and no flush has worked"
        )


run(check)
