"""A VM is started on a host whose libvirt keeps a managed save of it. The domain's next `virsh start` there would
restore that old memory over disks that have changed since. Nor can the VM leave, as libvirt won't undefine it.

    (default)  it is created elsewhere, and moves here
    create     it is created here, which also throws away the state that its operator had saved
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    uuid = "<uuid>11111111-2222-3333-4444-555555555555</uuid>"
    xml = domain_xml("web", 32, 1, devices=disk_xml(system_disk(stamper())), more=uuid)
    vm = bed.create("web", xml, 32, 1)
    bed.virsh_shows(vm)
    assert vm.virsh("managedsave") == ""
    until(lambda: not bed.a.ask()["guests"], "its agent to remove it", 60)
    bed.a.ask(acknowledge(bed.a))

    if "create" in sys.argv:
        reason = bed.create("web", xml, 32, 1)
        started = not isinstance(reason, str)
    else:
        vm = bed.create("web", xml, 32, 1, on=bed.b)
        result, reason = result_of(bed.move(vm, to=bed.a, mode=MODE.upper()))
        started = result == "COMPLETED"
    if started:
        return "the VM runs on a host whose libvirt keeps an older managed save of it"
    assert "managed save" in reason, reason
    assert vm.virsh("managedsave-remove", on=bed.a) == ""
    if "create" not in sys.argv:
        assert result_of(bed.move(vm, to=bed.a, mode=MODE.upper())) == ("COMPLETED", "")


def acknowledge(host):
    return {"acknowledged_outcomes": [outcome["id"] for outcome in host.ask()["outcomes"]]}


run(check)
