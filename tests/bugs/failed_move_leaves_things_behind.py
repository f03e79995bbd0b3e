"""A move is aborted, and its destination keeps something of a VM that never ran there.

    tpm     the TPM's state, with a secret that the guest had stored
    define  a definition that libvirt confirmed to the waiting copy, which the VM itself lacks
    lacks   the same scene, but the VM must have that definition, or libvirt must have refused it
With `control` the move completes, and the other host keeps nothing.
"""

import sys

from enrolled_rig import CONTROL
from fleet import MODE, within
from libvirt_rig import result_of, run
from vm_scenes import abort_after_the_stop, say

from tests.integration import test_vm_devices as devices
from tests.integration.rigs.real_vms import LinuxAgents, STORAGE


def define():
    bed = LinuxAgents()
    bed.virsh_shows(vm := bed.create_tiny(nic=True))
    xml = vm.virsh("dumpxml", "--inactive").replace("</uuid>", "</uuid><title>new</title>")
    (path := STORAGE / "new.xml").write_text(xml)
    said = []
    change = lambda move: said.append(bed.b.libvirt.virsh("define", path))
    if CONTROL:
        change(move := bed.prepare(vm, mode=MODE.upper()))
        move.repeat_order()
        assert result_of(move)[0] == "COMPLETED"
    else:
        abort_after_the_stop(bed, vm, change)
    where = lambda: [
        n for n, host in bed.hosts.items() if vm.name in host.libvirt.domains("--persistent")
    ]
    if not within(20, lambda: where() == [vm.host.name]):
        say(said, vm.virsh("desc", "--title", "--config"), vm.virsh("start", on=bed.b))
        return f"the VM runs on {vm.host.name}, and is defined on {where()}"
    if (
        "lacks" in sys.argv
        and said == [""]
        and "<title>new" not in vm.virsh("dumpxml", "--inactive")
    ):
        return "`virsh define` succeeded on the waiting copy, and the VM lacks that change"


def tpm():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.boot_linux(vcpus=1, devices=devices.TPM, disk=(disk := bed.make_disk()))
    for command in devices.DEFINE_INDEX, devices.WRITE_INDEX:
        devices.tpm(vm, command)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    if not CONTROL:  # The destination notices this only after its Load.
        disk.rename(aside := STORAGE / "aside")
    bed.release()
    move.outcome(bed.b)
    if not CONTROL:
        aside.rename(disk)
    assert (result := result_of(move))[0] == ("COMPLETED" if CONTROL else "ABORTED"), result
    say(result)
    assert devices.SECRET in devices.tpm(vm, devices.READ_INDEX)
    other = bed.a if CONTROL else bed.b
    if not within(30, lambda: bytes.fromhex(devices.SECRET) not in devices.tpm_state(other)):
        return f"the move was aborted, and its destination keeps the guest's secret, with no domain to undefine: {other.libvirt.domains()}"


run(tpm if "tpm" in sys.argv else define)
