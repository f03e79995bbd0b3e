"""A source's ferry-qemu and its keeper both die in a handover. A `virsh autostart` is then confirmed there, and the VM arrives without it.

With `enrolled` the VM was enrolled as it ran, so its QEMU outlives them. With `tpm` it has a TPM. With `agent` the agent dies too. A refusal passes.
Cause: libvirt's lock ended with those two, and the pin refuses only what rewrites the definition's file.
"""

import os
import signal
import sys

from libvirt_rig import LinuxAgents, in_background, run, until, within

from tests.integration.test_libvirt_mishaps import keepers_of
from tests.integration.test_running_domains import await_movable, boot_plain, enrol, freeze
from tests.integration.test_vm_devices import TPM


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    if "enrolled" in sys.argv:
        vm = await_movable(enrol(bed, boot_plain(bed, ())))
    else:
        bed.virsh_shows(vm := bed.create_tiny(devices=TPM if "tpm" in sys.argv else ""))
    move, said = bed.move(vm), []
    bed.reach("handover")
    in_background(lambda: said.append(vm.virsh("autostart", on=bed.a)))
    assert not within(1, lambda: said), said
    freeze(ferry_qemu := vm.pid(bed.a))
    start_agent = bed.a.crash() if "agent" in sys.argv else lambda: None
    for pid in *keepers_of(vm), ferry_qemu:
        os.kill(pid, signal.SIGKILL)
    within(20 if "agent" in sys.argv else 2, lambda: said)
    start_agent()
    bed.release()
    move.completes()
    bed.virsh_shows(vm)
    until(lambda: not list(bed.a.libvirt.definitions.glob("*.xml*")), "its files to go", 60)
    if said == [""] and vm.name not in bed.b.libvirt.domains("--autostart"):
        return "`virsh autostart` succeeded, and the VM lacks that change"


run(check)
