"""A `virsh define` on a move's destination, while its copy waits, succeeds. It is then thrown away without a word.

Neither the definition, nor a file in definitions/, nor `change_left_behind` has it. With `control` it is given after the move.
Cause: Domain::settle_definition() replaced a definition that appeared while it held the source's.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(nic=True)
    bed.virsh_shows(vm)
    xml = vm.virsh("dumpxml", "--inactive").replace("</name>", "</name><title>changed</title>", 1)
    (file := sandbox.ROOT / "new.xml").write_text(xml)
    move = bed.prepare(vm, mode=MODE.upper())
    until(lambda: vm.condition(bed.b).get("bridges"), "the destination to look at its domain", 120)
    if "control" not in sys.argv:
        assert bed.b.libvirt.virsh("define", file) == ""
    move.repeat_order()
    assert result_of(move)[0] == "COMPLETED"
    bed.virsh_shows(vm)
    if "control" in sys.argv:
        assert bed.b.libvirt.virsh("define", file) == ""
    if "changed" not in vm.virsh("dumpxml", "--inactive"):
        return "`virsh define` succeeded on the host where the VM now runs, and its definition lacks the change"


run(check)
