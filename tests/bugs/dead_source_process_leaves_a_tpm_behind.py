"""A split VM's old ferry-qemu is killed. The move completes, and its source keeps the TPM's state, with the VM's keys.

The state outlasts the VM's deletion too. Breaks Q59: the source erases its copy once the move has completed.
With `control` the process lives.
Cause: ChangeGuard::outlast asks only once whether the move has completed, as soon as the old copy has ended.
"""

import time

from enrolled_rig import CONTROL, await_movable, real_fleet
from fleet import until, within
from libvirt_rig import run

from tests.integration.rigs.real_vms import LinuxVm
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab.linux.domain import domain_xml


def check():
    fleet = real_fleet(hold=["postcopy"])
    xml = domain_xml("web", 32, 1, devices=TPM)
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": fleet.a.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    await_movable(fleet, LinuxVm({"vm": "web"}, {}, fleet.a))
    fleet.submit({"kind": "migrate", "vm": "web", "destination": fleet.b.name, "mode": "postcopy"})
    fleet.reach("postcopy")
    if not CONTROL:
        assert fleet.a.kill_guest("web")
        is_off = lambda: fleet.a.libvirt.domains().get("web", "shut off") == "shut off"
        until(lambda: not fleet.a.guests() and is_off(), "its end", 30)
        time.sleep(2)  # the move outlasts it
    fleet.release()
    until(lambda: fleet.moves("&state=completed"), "the move to complete", 60)
    until(lambda: not fleet.a.ask().get("guests"), "the source to be empty", 60)
    if within(20, lambda: not tpm_state(fleet.a)):
        return None
    fleet.must("vm delete web --yes")
    if not within(5, lambda: not tpm_state(fleet.a)):
        return f"the empty source still has {len(tpm_state(fleet.a))} bytes of the TPM's state"


run(check)
