"""A source loses power just before it hears that a move has finished. The move completes, and that host keeps the TPM's state, with its secrets, for ever.

The duty to erase it is noted only in the run folder (departed_tpms.h), which a reboot empties.
Breaks Q59: the source erases its copy once the move has completed. With `control` the power stays on.
"""

import sys

from fleet import Fleet, until, within
from libvirt_rig import domain_xml, run

from tests.integration.test_vm_devices import TPM, tpm_state


def check():
    fleet = Fleet(racks=1, real_vms=True, hold=["finish"])
    fleet.start()
    a, b = fleet.hosts.values()
    fleet.post("vms", id="db", host=a.name, domain=domain_xml("db", 32, 1, devices=TPM))
    until(lambda: fleet.get("vms/db")["state"] == "running" and tpm_state(a), "the VM", 60)
    fleet.holds.on_hold = (holds := []).append
    job = fleet.post("jobs", kind="migrate", vm="db", destination=b.name)
    until(lambda: holds, "the end of the move", 60)
    if "control" not in sys.argv:
        a.power_off()()
    holds[0].release()
    until(lambda: fleet.get(f"jobs/{job['id']}")["state"] == "completed", "the job's end", 60)
    if not within(25, lambda: not tpm_state(a)):
        return "25 s after the move has completed, its source still has the TPM's state"


run(check)
