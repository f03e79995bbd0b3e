# libvirt-live-change-meets-the-stop: a live change that libvirt confirms just before the stop is lost in the move

**Open.**

**Found by.** A tester of recent fixes.

**How it showed.** `virsh blkdeviotune --live` succeeded about 10 ms before the stop, the move completed, and the destination had no such limit (P96). Snapshots and hot-plugged disks in that moment held. By reading, a command that needs no QEMU, such as `desc --live`, can be lost during the whole stop.

**Cause.** The XML is last compared before libvirt's commands are made to wait. After that only the disks are, since [the earlier fix](libvirt-command-meets-the-stop.md).

**Attempt.** None was made: it was found in the last hour. A second look at the XML would not do alone, since libvirt writes a change into it only after QEMU has answered.

**Test.** None in the suite. The tester's script seeks the moment, and hit it 5 times in 30 moves.
