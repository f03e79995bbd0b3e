# libvirt-disk-grown: a VM could not write to the new part of a disk that was grown in mid-move

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `virsh blockresize` grew a SCSI disk after the offer. The move completed, and every write to the new part then failed.

**Cause.** The destination's QEMU starts at the offer, and its SCSI disk keeps the size that it saw then. The XML has no sizes, so Ferry saw no change.

**Fix.** The source compares its disks' sizes with those at the offer before it stops the VM. They also travel with the state, and the destination compares them with its own. A difference aborts the move, and the job tries again.

**Test.** `disk_grown_in_mid_move_refuses_writes` failed 2 runs of 2 before the fix.

**Cost.** One more question to QEMU before the stop. A VM's state has a new field.

**Review.** A tester tried it on real processes: a raw file that was grown behind QEMU's back moved within three tries. [A suspended VM](libvirt-resized-while-suspended.md) did not.
