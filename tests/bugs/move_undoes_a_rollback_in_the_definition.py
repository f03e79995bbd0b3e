"""A running VM's definition is edited to start next from the disk beneath its overlay. A move silently undoes the edit.

That is how an external snapshot is rolled back. The definition then names the overlay again, on the new host, so the next
start has what the operator had thrown away. With `control` the definition is given a copy of that disk instead.

Cause: with_overlays() takes any definition that names a backing file for one that missed a snapshot during a handover.
"""

from libvirt_rig import *


def check():
    bed, base = LinuxAgents(), system_disk(boot_sector("f4 ebfd"))
    vm = bed.create_tiny(nic=True, devices=disk_xml(base))
    bed.virsh_shows(vm)
    time.sleep(6)
    disk_in = lambda *how: vm.virsh("domblklist", *how).split()[-1]
    before = vm.virsh("dumpxml", "--inactive", "--security-info")
    vm.virsh("snapshot-create-as", "upgrade", "--disk-only", "--no-metadata")
    assert disk_in() == disk_in("--inactive") != str(base)
    wanted = base
    if "control" in sys.argv:
        (wanted := STORAGE / "copy").write_bytes(base.read_bytes())
    (xml := STORAGE / "rollback.xml").write_text(before.replace(str(base), str(wanted)))
    vm.host.libvirt.virsh("define", xml)
    time.sleep(3)
    assert disk_in("--inactive") == str(wanted)

    results = [result_of(bed.move(vm, mode=MODE.upper()))]
    if results[0][0] != "COMPLETED":
        time.sleep(3)
        results.append(result_of(bed.move(vm, mode=MODE.upper())))
    bed.virsh_shows(vm)
    time.sleep(3)
    if disk_in("--inactive") != str(wanted):
        return f"the VM was defined with {wanted.name}, and after {results} with {Path(disk_in('--inactive')).name}"
    assert results[-1][0] == "COMPLETED", results


run(check)
