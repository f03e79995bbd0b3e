"""An agent can't write in libvirt's folder of definitions. A `virsh define` in a handover is then confirmed, and does not follow the VM."""

from libvirt_rig import LinuxAgents, run, system, until

from tests.integration.test_libvirt_mishaps import retitled
from tests.lab import sandbox


def check():
    bed = LinuxAgents(hold=["handover"], hosts_per_rack=2)
    bed.a.libvirt.definitions = sandbox.ROOT / "read-only"
    bed.a.libvirt.definitions.mkdir()
    system.mount("tmpfs", bed.a.libvirt.definitions, "ro")
    bed.heal(bed.fault("crash", bed.a.name))
    bed.await_libvirt(bed.a)
    bed.virsh_shows(vm := bed.create_tiny())
    definition, move = retitled(vm), bed.move(vm)
    bed.reach("handover")
    is_confirmed = bed.a.libvirt.virsh("define", definition) == ""
    bed.release()
    move.completes()
    until(lambda: vm.name in bed.b.libvirt.domains("--persistent"), "its definition", 60)
    if is_confirmed and "<title>new" not in vm.virsh("dumpxml", "--inactive"):
        return "the definition was confirmed, and has stayed behind"


run(check)
