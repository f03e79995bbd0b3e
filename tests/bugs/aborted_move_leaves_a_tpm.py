"""A source gives a move up in its handover, since its libvirtd is down. The destination keeps its waiting copy's TPM for ever.

hypervisor.md: "If the move is aborted, the destination erases its copy, unless the source is thought to be dead."
With `control` an operator aborts the move instead.
Cause: ControlBlock::judge_arrival takes the SourceGone of a live source's abort (HOST_GONE) for a death, and says kNeverStarts.
"""

import sys

from fleet import Fleet, until, within
from libvirt_rig import domain_xml, run
from tests.integration.test_vm_devices import TPM, tpm_state

CONTROL = "control" in sys.argv


def check():
    fleet = Fleet(racks=1, real_vms=True, hold=["prepare"])
    fleet.holds.on_hold = (held := []).append
    fleet.start()
    there = fleet.hosts["r0h1"]
    fleet.post("vms", id="db", host="r0h0", domain=domain_xml("db", 32, 1, devices=TPM))
    until(lambda: "db" in fleet.hosts["r0h0"].libvirt.domains("--persistent"), "db", 60)
    job = fleet.post("jobs", kind="migrate", vm="db", mode="postcopy", must_fit=False)["id"]
    until(lambda: held and tpm_state(there), "the waiting copy", 60)
    if not CONTROL:
        fleet.hosts["r0h0"].libvirt.kill()
        held[0].release()
        until(
            lambda: fleet.feed.find("ended", result="aborted", role="destination"), "the abort", 30
        )
    fleet.post(f"jobs/{job}/cancel")
    until(lambda: fleet.feed.find("ended", result="aborted", role="source"), "the abort", 30)
    held[0].release()
    fleet.hosts["r0h0"].libvirt.start()
    until(lambda: not there.libvirt.domains() and not there.guests(), "the copy to end", 30)
    if not within(20, lambda: not tpm_state(there)):
        return "the move was aborted, and its destination still has a state of the VM's TPM"


run(check)
