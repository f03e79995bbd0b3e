"""While a VM's disk is gone, its QEMU is asked every second for the list on which it crashes at the end of a `virsh blockpull`.

With `enrolled` the VM was enrolled as it ran. QEMU's own trace shows what it is asked.
"""

import sys

from libvirt_rig import STORAGE, LinuxAgents, run, until

from tests.integration.test_running_domains import await_movable, boot_plain, enrol, monitor


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    disk = bed.make_disk()
    is_enrolled = "enrolled" in sys.argv
    vm = enrol(bed, boot_plain(bed, (), disk=disk)) if is_enrolled else bed.create_tiny(disk=disk)
    await_movable(vm)
    disk.rename(aside := STORAGE / "aside")
    objects = lambda: str(disk) in vm.condition().get("unmovable", "")
    until(objects, "the objection", 60)
    monitor(vm, f"logfile {(trace := STORAGE / 'trace')}")
    monitor(vm, "trace-event handle_qmp_command on")
    until(lambda: trace.read_text().count("query-blockstats") >= 4, "four looks at its disks", 60)
    if count := trace.read_text().count("query-named-block-nodes"):
        return f"QEMU's block nodes were listed {count} times, though none had changed"
    aside.rename(disk)
    until(lambda: not objects(), "the objection to end", 60)


run(check)
