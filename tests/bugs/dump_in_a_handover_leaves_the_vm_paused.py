"""`virsh dump` is given on the source while its VM is stopped for a handover, which the destination then refuses.

The dump succeeds, and the VM never runs again. Ferry shows it as running and suspended, though nobody suspended it.
With `control` the dump is given once the move has been aborted.
Cause: libvirt resumes a VM after a dump only if it was running when the command came, and the dump is a migration, which stops it.
"""

from libvirt_rig import *

CONTROL = "control" in sys.argv


def check():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk := system_disk(stamper())))
    bed.virsh_shows(vm)
    assert is_stamped(disk)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    with bed.b.on_its_network():
        system.batch("ip", ["link set tenants down"])
    answers = []
    dump = lambda: answers.append(vm.virsh("dump", sandbox.ROOT / "core"))
    if not CONTROL:
        in_background(dump)
    time.sleep(1)
    bed.release()
    assert result_of(move)[0] == "ABORTED"
    if CONTROL:
        bed.virsh_shows(vm)
        dump()
    until(lambda: answers, "virsh to answer", 60)
    time.sleep(1)
    if not is_stamped(disk, 20):
        return f"virsh dump said {answers[0]!r}, and the VM stays {vm.virsh('domstate', '--reason')}. Its agent says {vm.condition()}"


run(check)
