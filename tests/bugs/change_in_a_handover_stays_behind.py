"""A virsh command that needs no QEMU succeeds on the source while its VM is stopped for a handover. The move completes without it.

    define   `virsh define` gives the domain a title
    desc     `virsh desc --live` gives the running domain one
    control  (with either) the command is given before the move

A refusal passes too. Breaks P96. Cause: nothing but pages travels after the handover, and libvirt asks nobody before it obeys these.
"""

from libvirt_rig import *

WHAT, CONTROL = sys.argv[1], "control" in sys.argv


def check():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny()
    bed.virsh_shows(vm)
    edited = vm.virsh("dumpxml", "--inactive").replace("</name>", "</name><title>new</title>", 1)
    (path := sandbox.ROOT / "new.xml").write_text(edited)

    def succeeds():
        if WHAT == "define":
            return "error" not in bed.a.libvirt.virsh("define", path)
        return "error" not in vm.virsh("desc", "--live", "--title", "new")

    assert not CONTROL or succeeds()
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    if not CONTROL and not succeeds():
        return None
    bed.release()
    result = result_of(move)[0]
    until(lambda: vm.name in vm.host.libvirt.domains("--persistent"), "its definition", 120)
    if "<title>new" not in vm.virsh("dumpxml", *["--inactive"] * (WHAT == "define")):
        return f"`virsh {WHAT}` succeeded, the move is {result}, and the VM lacks that change"


run(check)
