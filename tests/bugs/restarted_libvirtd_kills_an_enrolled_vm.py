"""A libvirtd that restarts while an enrolled VM's QEMU is slow to obey one of Ferry's commands kills that VM.

QEMU gives its late answer to the new libvirtd, which takes the monitor for broken. Here the handover's `stop` waits for a
disk's flush, which strace delays. With `tpm` the saving of the devices waits for a paused swtpm.
Breaks P97, P10 and P177. With `alone` the VM's ferry-qemu dies too. With `control` libvirtd does not restart.
"""

import os
import signal
import subprocess
import sys
import time

from libvirt_rig import LinuxAgents, result_of, run, sandbox, until, within
from tests.integration.test_running_domains import await_movable, boot_plain, enrol, own_qemu
from tests.integration.test_vm_devices import TPM


def slow_down(bed, vm):
    """Returns the function that ends it."""
    if "tpm" in sys.argv:
        swtpm = int(next(bed.a.run_dir.glob("libvirt/qemu/swtpm/*.pid")).read_text())
        os.kill(swtpm, signal.SIGSTOP)
        return lambda: os.kill(swtpm, signal.SIGCONT)
    delay = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=100s"]
    with open(log := sandbox.ROOT / "strace", "w") as output:
        tracer = subprocess.Popen(["strace", "-f", *delay, f"-p{own_qemu(vm)}"], stderr=output)
    until(lambda: "attached" in log.read_text(), "strace to attach", 30)
    return tracer.kill


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    tpm = TPM.replace("/>", " persistent_state='yes'/>") if "tpm" in sys.argv else ""
    vm = await_movable(enrol(bed, boot_plain(bed, ["disk"], disk=bed.make_disk(), devices=tpm)))
    move = bed.prepare(vm)
    heal = slow_down(bed, vm)
    move.repeat_order()
    until(lambda: vm.record(bed.a).runs[-1].stop, "the stop to begin", 30)
    time.sleep(0.5)  # for QEMU to read the command
    if "control" not in sys.argv:
        if "alone" in sys.argv:
            os.kill(vm.pid(bed.a), signal.SIGKILL)
        bed.a.libvirt.kill()
        bed.a.libvirt.start()
    time.sleep(2)  # for libvirtd to reach QEMU
    heal()
    result = result_of(move)[0]
    if within(5, lambda: vm.host.libvirt.domains().get(vm.name, "shut off") == "shut off"):
        last = [line for line in bed.a.libvirt.log_of(vm.name).splitlines() if "signal" in line]
        return f"the move is {result}, and the VM is dead: {last}"


run(check)
