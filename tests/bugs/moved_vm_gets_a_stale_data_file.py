"""A qcow2 image keeps its data in a file of its own, which the domain's XML does not name. The destination opens
an old copy of that file. The move completes, and the VM loses all that it had written since the copy was made.

Here the copy takes the file's name, which a destination can't tell from a local copy of its own.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents()
    disk, data = STORAGE / "disk", STORAGE / "data"
    options = f"data_file={data},data_file_raw=on"
    system.run("qemu-img", "convert", "-O", "qcow2", "-o", options, system_disk(stamper()), disk)
    (copy := STORAGE / "copy").write_bytes(data.read_bytes())
    vm = bed.create_tiny(devices=disk_xml(disk, format="qcow2"))
    assert is_stamped(data)
    data.rename(original := STORAGE / "original")
    copy.rename(data)
    result, reason = result_of(move := bed.move(vm, mode=MODE.upper()))
    if result == "COMPLETED":
        return f"the move is COMPLETED; the VM writes to the old copy: {is_stamped(data, 10)}"
    assert str(data) in reason and not move.lines("committed") and is_stamped(original), reason


run(check)
