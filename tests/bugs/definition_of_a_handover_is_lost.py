"""A cut holds a VM in its handover. `virsh define` on its source succeeds, and the new definition is thrown away without a word.

With `control` it is given just before the move. A refusal passes too.
Cause: Domain::settle_definition() (src/programs/qemu/domain/domain.cc) keeps the first definition that it took away, and drops any later one.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny(nic=True, devices=disk_xml(system_disk(stamper())))
    bed.virsh_shows(vm)
    edited = vm.virsh("dumpxml", "--inactive").replace("</name>", "</name><title>new</title>", 1)
    (path := sandbox.ROOT / "new.xml").write_text(edited)
    define = lambda: bed.a.libvirt.virsh("define", path)
    if "control" in sys.argv:
        assert define() == ""
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    cut = bed.fault("cut", move.path)
    bed.release()
    time.sleep(2)
    if "control" not in sys.argv and define() != "":
        return None
    with bed.b.on_its_network():  # so that the VM goes back to its source
        system.batch("ip", ["link set tenants down"])
    cut.end()
    assert result_of(move)[0] == "ABORTED"
    bed.virsh_shows(vm)
    time.sleep(2)
    if not within(20, lambda: "<title>new" in vm.virsh("dumpxml", "--inactive")):
        return "`virsh define` succeeded, the VM never left that host, and its definition is the old one"


run(check)
