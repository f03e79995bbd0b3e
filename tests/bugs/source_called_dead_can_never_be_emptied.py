"""A destination fails to flush a TPM's state, and its source is wrongly called dead, so the move ends. That source can then never be emptied.

It keeps its image and its frozen QEMU until the VM is deleted. Its evacuation runs for ever, and nothing says why.
Breaks P54 and P41. With `control` the flush works.
"""

from enrolled_rig import CONTROL, await_movable, real_fleet
from fleet import until, within
from libvirt_rig import run

from tests.integration.rigs.real_vms import LinuxVm
from tests.integration.test_arrival_flush import FAIL, flushes_of
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab.linux.domain import domain_xml


def check():
    fleet = real_fleet(hold=["handover"], hosts_per_rack=3)
    xml = domain_xml("web", 32, 1, devices=TPM)
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": fleet.a.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run", 60)
    await_movable(fleet, vm := LinuxVm({"vm": "web"}, {}, fleet.a))
    fleet.submit({"kind": "migrate", "vm": "web", "destination": fleet.b.name})
    fleet.reach("handover")
    has_ended = lambda: "ended_at" in fleet.api.get(fleet.job_path)
    has_failed = lambda: "can't flush" in fleet.vm("web").get("unmovable", "")
    with flushes_of(vm.pid(fleet.b), "delay_enter=1" if CONTROL else FAIL):
        fleet.release()
        until(lambda: has_ended() or has_failed(), "the flush", 60)
    start, source = fleet.a.crash(), lambda: fleet.host(fleet.a.name)
    until(lambda: not source()["reachable"], "its silence", 30)
    fleet.must(f"host declare-dead {fleet.a.name} --yes")
    if not within(20, has_ended):
        return None  # see failed_flush_outlasts_its_source
    start()
    until(lambda: source()["state"] == "quarantined", "its return", 30)
    fleet.must(f"host uncordon {fleet.a.name}")
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    says_why = lambda: "only saved TPM" in str(fleet.api.get(fleet.job_path))
    if not CONTROL:
        if not within(15, says_why):
            return (
                f"the evacuation does not name the only saved TPM: {fleet.api.get(fleet.job_path)}"
            )
        assert not has_ended() and tpm_state(fleet.a)
        fleet.must("migrate web --to r0h2 --timeout 60")
    if not within(15, has_ended):
        return (
            f"the source has {fleet.a.libvirt.domains()}, and "
            f"its evacuation runs on. Its reason is {source().get('reason')}, the job's "
            f"{fleet.api.get(fleet.job_path).get('reason')}, and the concerns {fleet.concerns()}"
        )


run(check)
