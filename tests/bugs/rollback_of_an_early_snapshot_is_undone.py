"""An external snapshot is taken in the first seconds after a VM's move. A rollback of it in the definition, however much later, is undone.

The next start then has what the operator had thrown away. With `control` the snapshot is taken 10 s after the move.

Cause: Domain::look() counts `looks_for_overlays_` down only if the VM is fit to move, which it is not while libvirt keeps the snapshot.
Until then `live_while_defined_` stays as it was before the snapshot, though the definition has been seen with the overlay.
"""

from libvirt_rig import *


def check():
    bed, base = LinuxAgents(), system_disk(boot_sector("f4 ebfd"))
    vm = bed.create_tiny(nic=True, devices=disk_xml(base))
    bed.virsh_shows(vm)
    disk_in = lambda *how: vm.virsh("domblklist", *how).split()[-1]
    (xml := STORAGE / "rollback.xml").write_text(
        vm.virsh("dumpxml", "--inactive", "--security-info")
    )
    assert result_of(bed.move(vm, mode=MODE.upper()))[0] == "COMPLETED"
    bed.virsh_shows(vm)
    if "control" in sys.argv:
        time.sleep(10)
    vm.virsh("snapshot-create-as", "upgrade", "--disk-only")
    until(lambda: "snapshots" in vm.condition().get("unmovable", ""), "the agent to see it", 60)
    until(lambda: disk_in() == disk_in("--inactive") != str(base), "the overlay", 60)
    time.sleep(3)
    assert "error" not in vm.host.libvirt.virsh("define", xml)
    if within(5, lambda: disk_in("--inactive") != str(base)):
        return f"the VM was defined with {base.name}, and now is with {Path(disk_in('--inactive')).name}"


run(check)
