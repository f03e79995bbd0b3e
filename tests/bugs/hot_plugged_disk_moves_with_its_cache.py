"""A disk is added with a plain `virsh attach-disk`, so QEMU writes it through the host's cache. The VM must arrive without that.

With `control` the very same mode is spelt out, as --cache=writeback. cached_disk_is_not_taken.py tests the flush before the stop.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(machine="pc", devices=disk_xml(system := system_disk(stamper())))
    assert is_stamped(system)
    spelt_out = ["--cache=writeback"] if "control" in sys.argv else []
    assert vm.virsh("attach-disk", data := bed.make_disk("data"), "vdb", *spelt_out) == ""

    def cache():
        drives = json.loads(vm.virsh("qemu-monitor-command", '{"execute": "query-block"}'))
        (ours,) = [one for one in drives["return"] if one["inserted"]["file"] == str(data)]
        return ours["inserted"]["cache"]

    assert cache()["writeback"] and not cache()["direct"], cache()
    result, reason = result_of(bed.move(vm, mode=MODE.upper()))
    assert result == "COMPLETED", reason
    bed.virsh_shows(vm)
    return None if cache()["writeback"] and cache()["direct"] else f"it arrives with {cache()}"


run(check)
