# libvirt-snapshot-of-the-waiting-copy: a snapshot of a move's waiting copy split the VM from its definition

**Fixed.**

**Found by.** A tester of [an earlier fix](libvirt-resume-loses-writes.md).

**How it showed.** Somebody took a snapshot of the paused copy on a move's destination, whose disk was on the network. The move completed, and the VM then wrote to the overlay, while its definition named the old disk. By reading, its next start would have lost those writes.

**Cause.** The destination never compared its copy's drives with those that it had started with.

**Fix.** It does so before the Load, and refuses that if they differ. The VM then stays on its source.

**Test.** `snapshot_of_the_waiting_copy`, in both modes. It failed 3 runs of 3 without the fix, and passes with it.

**Cost.** One more question to QEMU while the VM is stopped. By reading, a snapshot in the milliseconds of the Load itself still goes unseen.

**Review.** The tester ran the scene again on real processes, once: the move was aborted, and the VM read its write on its source. Other moves still completed, among them one of a VM with an inserted CD, an empty floppy drive, two hot-plugged disks and a snapshot taken on its source.
