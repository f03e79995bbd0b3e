"""A refused copy dies while its source is away for over a minute. Its host keeps the TPM secrets for ever.

hypervisor.md says that it erases them after an abort. With `control` the agent is back after 3 s.
"""

import os
import signal
import sys
import time

from libvirt_rig import STORAGE, LinuxAgents, result_of, run, until, within

from tests.integration import test_vm_devices as devices


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    vm = bed.boot_linux(vcpus=1, devices=devices.TPM, disk=(disk := bed.make_disk()))
    for command in devices.DEFINE_INDEX, devices.WRITE_INDEX:
        devices.tpm(vm, command)
    has_secret = lambda: bytes.fromhex(devices.SECRET) in devices.tpm_state(bed.b)
    move = bed.move(vm)
    bed.reach("handover")
    disk.rename(aside := STORAGE / "aside")
    os.kill(waiting := vm.pid(bed.b), signal.SIGSTOP)
    bed.release()
    until(lambda: int(move.report(bed.b)["pages_missing"]) == 0, "every page", 30)
    start = bed.a.crash("kept")
    os.kill(waiting, signal.SIGCONT)
    until(lambda: move.report(bed.b)["state"] == "REFUSING" and has_secret(), "the refusal", 30)
    aside.rename(disk)
    bed.b.kill_guest()
    time.sleep(3 if "control" in sys.argv else 65)
    start()
    until(bed.a.ask, "the agent", 30)
    assert result_of(move)[0] == move.outcome(bed.b)["result"] == "ABORTED"
    if not within(10, lambda: not has_secret()):
        return "the move was aborted, and its destination keeps the guest's secret"


run(check)
