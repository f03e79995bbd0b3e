"""A real VM that has a checkpoint of libvirt's, on which its next incremental backup rests, is moved without it.

Breaks P96 of tests/promises/README.md. Cause: only the source's libvirt keeps the list of checkpoints, and nothing looked at it.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    system.run("qemu-img", "create", "-f", "qcow2", disk := STORAGE / "disk", "16M")
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk, format="qcow2"))
    move = bed.prepare(vm, mode=MODE.upper())
    vm.virsh("checkpoint-create-as", "monday")
    assert vm.virsh("checkpoint-list", "--name") == "monday"
    move.repeat_order()
    result, reason = result_of(move)
    until(lambda: vm.virsh("domstate") == "running", "the VM to run", 60)
    if "monday" not in vm.virsh("checkpoint-list", "--name"):
        return f"the move is {result}, and the VM's checkpoint has gone without a word"
    assert "checkpoints" in reason, (result, reason)
    vm.virsh("checkpoint-delete", "monday")
    until(lambda: not vm.condition().get("unmovable"), "the VM to be free to move", 60)
    assert result_of(bed.move(vm, to=bed.c, mode=MODE.upper())) == ("COMPLETED", "")


run(check)
