"""A source keeps a TPM's state, with its secrets, for ever after a completed move, if its libvirtd restarted in the handover.

Breaks Q59: the source erases its copy once the move has completed. With `control` libvirtd does not restart.
"""

import sys

from libvirt_rig import LinuxAgents, run, within
from tests.integration.test_vm_devices import TPM, tpm_state


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    bed.virsh_shows(vm := bed.create_tiny(devices=TPM))
    move = bed.move(vm)
    bed.reach("handover")
    assert tpm_state(bed.a)
    if "control" not in sys.argv:
        bed.a.libvirt.kill()
        bed.a.libvirt.start()
    bed.release()
    move.completes()
    bed.virsh_shows(vm)
    if not within(20, lambda: not tpm_state(bed.a)):
        return "the move has completed, and the source still has the TPM's state"


run(check)
