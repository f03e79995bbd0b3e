"""A split VM's old ferry-qemu and its keeper are killed, and the source's libvirtd restarts. The move completes, and the source keeps the TPM's state.

The state outlasts the VM's deletion too. With `agent` the agent restarts instead. Breaks Q59. With `control` nothing restarts.
Cause: ChangeGuard::clear_abandoned erases that state only by confirming the lock's migration. Unlike outlast(), it never calls erase_tpm.
"""

import os
import signal
import sys
import time

from admitted_rig import crash_agent
from enrolled_rig import CONTROL, await_movable, real_fleet
from fleet import until, within
from libvirt_rig import run

from tests.integration.rigs.real_vms import LinuxVm
from tests.integration.test_libvirt_mishaps import keepers_of
from tests.integration.test_running_domains import freeze
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab.linux.domain import domain_xml


def check():
    fleet = real_fleet(hold=["postcopy"])
    xml = domain_xml("web", 32, 1, devices=TPM)
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": fleet.a.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    await_movable(fleet, vm := LinuxVm({"vm": "web"}, {}, fleet.a))
    fleet.submit({"kind": "migrate", "vm": "web", "destination": fleet.b.name, "mode": "postcopy"})
    fleet.reach("postcopy")
    freeze(ferry_qemu := vm.pid(fleet.a))
    for pid in *keepers_of(vm), ferry_qemu:
        os.kill(pid, signal.SIGKILL)
    until(lambda: fleet.a.libvirt.domains().get("web", "shut off") == "shut off", "its end", 30)
    if "agent" in sys.argv:
        crash_agent(fleet, fleet.a.name)
    elif not CONTROL:
        fleet.a.libvirt.kill()
        fleet.a.libvirt.start()
    time.sleep(3)  # the move outlasts that
    fleet.release()
    until(lambda: fleet.moves("&state=completed"), "the move to complete", 60)
    until(lambda: not fleet.a.ask().get("guests"), "the source to be empty", 60)
    if within(20, lambda: not tpm_state(fleet.a)):
        return None
    fleet.must("vm delete web --yes")
    if not within(5, lambda: not tpm_state(fleet.a)):
        return f"the empty source still has {len(tpm_state(fleet.a))} bytes of the TPM's state"


run(check)
