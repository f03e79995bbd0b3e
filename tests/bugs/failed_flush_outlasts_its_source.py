"""After one failed flush of an arrived TPM's state, the move never ends, even when its source has rebooted.

hypervisor.md says that such a reboot ends it. The job runs for ever, and the VM can never leave the host whose disk fails.
Breaks P54 and P17. With `control` the flush works.
"""

import sys

from enrolled_rig import await_movable, real_fleet
from fleet import until, within
from libvirt_rig import run

from tests.integration.rigs.real_vms import LinuxVm
from tests.integration.test_arrival_flush import FAIL, flushes_of
from tests.integration.test_vm_devices import TPM
from tests.lab.linux.domain import domain_xml


def check():
    fleet = real_fleet(hold=["handover"])
    xml = domain_xml("web", 32, 1, devices=TPM)
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": fleet.a.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    await_movable(fleet, vm := LinuxVm({"vm": "web"}, {}, fleet.a))
    fleet.submit({"kind": "migrate", "vm": "web", "destination": fleet.b.name})
    fleet.reach("handover")
    has_ended = lambda: "ended_at" in fleet.api.get(fleet.job_path)
    has_failed = lambda: "can't flush" in fleet.vm("web").get("unmovable", "")
    with flushes_of(vm.pid(fleet.b), "delay_enter=1" if "control" in sys.argv else FAIL):
        fleet.release()
        until(lambda: has_ended() or has_failed(), "the flush", 60)
    boot = fleet.host(fleet.a.name)["incarnation"]
    fleet.a.power_off()()
    until(lambda: fleet.host(fleet.a.name)["incarnation"] != boot, "the source's new boot", 60)
    if not within(25, has_ended):
        state = fleet.moves()[0]["state"]
        return f"25 s after its source rebooted, the move is {state}, and its job still runs"
    if not within(25, lambda: "unmovable" not in fleet.vm("web")):
        return f"the VM can't leave the host whose disk failed: {fleet.vm('web')['unmovable']}"


run(check)
