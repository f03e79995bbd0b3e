"""Two of a real VM's disks trade names after both of its QEMUs have opened them. The VM overwrites its data disk.

QEMU opens each disk again by its path whenever it gives it up or takes it over, which is after Ferry's checks.
    (default)  they trade names once the destination is prepared
    stopped    they trade names once the VM has stopped. Neither host may run it until the names are right again
"""

from libvirt_rig import *

LEDGER = b"ledger: must not be overwritten ".ljust(512, b".") * 2048


def check():
    stopped = "stopped" in sys.argv
    bed = LinuxAgents(hold=["handover"] * stopped)
    first, second = system_disk(stamper()), STORAGE / "data"
    second.write_bytes(LEDGER)
    data_disk = os.open(second, os.O_RDONLY)
    is_damaged = lambda: os.pread(data_disk, len(LEDGER), 0) != LEDGER
    vm = bed.create_tiny(devices=disk_xml(first) + disk_xml(second, "vdb"))
    assert is_stamped(first)

    def swap():
        first.rename(STORAGE / "aside")
        second.rename(first)
        (STORAGE / "aside").rename(second)

    move = bed.prepare(vm, mode=MODE.upper())
    if stopped:
        move.repeat_order()
        bed.reach("handover")
    swap()
    bed.release() if stopped else move.repeat_order()
    result, reason = result_of(move)
    says_why = lambda: "has been replaced" in vm.condition().get("reason", "")
    if result == "COMPLETED" or stopped:
        until(lambda: is_damaged() or says_why(), "the VM to run, or its host to say why not", 60)
    if is_damaged():
        return f"the move is {result}, and the guest's writes to its system disk overwrite its data disk"
    assert "has been replaced" in reason and bool(move.lines("committed")) == stopped, reason

    swap()
    assert is_stamped(first)
    assert result_of(bed.move(vm, to=bed.c, mode=MODE.upper())) == ("COMPLETED", "")
    assert is_stamped(first) and not is_damaged()


run(check)
