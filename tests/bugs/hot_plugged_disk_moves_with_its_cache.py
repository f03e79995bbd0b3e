"""A disk is added with a plain `virsh attach-disk`, so QEMU writes it through the host's cache. The VM is moved all the same.

Breaks P98 and hypervisor.md ("would stop for long"), and brings V2 back: QEMU flushes that cache while the VM is stopped.
With `control` the very same mode is spelt out, as --cache=writeback, and the move is refused.
Cause: find_obstacles() in src/programs/qemu/domain/domain.cc judges under_ferry(live), which writes cache='none' on such a disk.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(machine="pc", devices=disk_xml(system := system_disk(stamper())))
    assert is_stamped(system)
    spelt_out = ["--cache=writeback"] if "control" in sys.argv else []
    assert vm.virsh("attach-disk", data := bed.make_disk("data"), "vdb", *spelt_out) == ""
    drives = json.loads(vm.virsh("qemu-monitor-command", '{"execute": "query-block"}'))["return"]
    (cache,) = [one["inserted"]["cache"] for one in drives if one["inserted"]["file"] == str(data)]
    assert cache["writeback"] and not cache["direct"], cache
    if "cache" in (within(60, lambda: vm.condition().get("unmovable")) or ""):
        assert "cache" in bed.refusal_of(vm)
        return None
    result, reason = result_of(bed.move(vm, mode=MODE.upper()))
    assert result == "COMPLETED", reason
    return (
        "a VM whose disk is written through the host's cache was stopped and moved, and not refused"
    )


run(check)
