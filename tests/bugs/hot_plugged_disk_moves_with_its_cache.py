"""A disk is added with a plain `virsh attach-disk`, so QEMU writes it through the host's cache. The VM is moved all the same.

Breaks P98 and hypervisor.md ("would stop for long"), and brings V2 back: QEMU flushes that cache while the VM is stopped.
With `control` the very same mode is spelt out, as --cache=writeback, and the move is refused.
Cause: find_obstacles() in src/programs/qemu/domain/domain.cc judges under_ferry(live), which writes cache='none' on such a disk.

The refusal is shown with a device, which may not be cached. A plain file may, and the VM must arrive without that cache.
"""

import fcntl

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(machine="pc", devices=disk_xml(system := system_disk(stamper())))
    assert is_stamped(system)
    spelt_out = ["--cache=writeback"] if "control" in sys.argv else []

    def cache_of(disk):
        drives = json.loads(vm.virsh("qemu-monitor-command", '{"execute": "query-block"}'))
        (ours,) = [one for one in drives["return"] if one["inserted"]["file"] == str(disk)]
        return ours["inserted"]["cache"]

    def plug(disk, target, *words):
        assert (said := vm.virsh("attach-disk", disk, target, *words, *spelt_out)) == "", said
        assert cache_of(disk)["writeback"] and not cache_of(disk)["direct"], cache_of(disk)

    plug(data := bed.make_disk("data"), "vdb")
    result, reason = result_of(bed.move(vm, mode=MODE.upper()))
    assert result == "COMPLETED", reason
    bed.virsh_shows(vm)
    if not (cache_of(data)["writeback"] and cache_of(data)["direct"]):
        return f"it arrives with {cache_of(data)}"

    until(lambda: vm.state(vm.host) == "RUNNING", "the VM to be at rest", 60)
    # No sandbox can make a block device, but QEMU takes this for one. It locks it, so runs take turns.
    fcntl.flock(os.open(device := "/dev/zero", os.O_RDONLY), fcntl.LOCK_EX)
    plug(device, "vdc", "--sourcetype=block")
    if within(60, lambda: "cache" in vm.condition().get("unmovable", "")):
        assert "cache" in bed.refusal_of(vm)
        return None
    return "a VM whose device is written through the host's cache is not refused"


run(check)
