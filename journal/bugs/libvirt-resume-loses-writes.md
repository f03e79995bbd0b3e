# libvirt-resume-loses-writes: `virsh resume` on a move's waiting copy made the moved VM lose disk writes

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** During a move the destination shows a paused domain, and somebody resumed it. The VM, still on its source, wrote to its disk and read that back. The move completed, and the VM then read zeros there. Nothing was reported.
It takes qcow2 on storage whose locks the hosts don't share. It was shown with NBD, and by reading holds for RBD, iSCSI and block devices too.

**Cause.** QEMU's `cont` takes the disks over even while the VM waits for its state, and reads qcow2's tables then. The Load does not read them again. Ferry took back only the start of the vCPUs.

**Fix.** From the start of an incoming QEMU until its Load has ended, the preloaded library changes one byte of each `cont` that it reads from libvirt. QEMU then refuses it as an unknown command, and `virsh resume` fails.

**Test.** `resume_on_the_destination_loses_writes`, in both modes, fails without the fix and passes with it.

**Cost.** The error that `virsh` prints, about a command `con-`, is obscure. A handover has one more exchange with the library.

**Review.** A tester read the change, ran nothing, and found no fault.

Another lost the same write, in 3 runs of 3, with `virsh qemu-monitor-command --hmp cont`. So every command for the human monitor is now refused in that time too. `monitor_cont_loses_writes` passed 5 runs of 5 with that. By reading, exporting a disk through `qemu-monitor-command` would still take the disks over.

**Review.** A second tester attacked the first version on real processes, with qcow2 on NBD, mostly once each and in post-copy. The write survived each of these on the waiting copy: `resume`, also after a restart of its libvirtd, QMP's `cont` written with spaces, `reset`, `save`, `dump`, `migrate`, `backup-begin`, `blockcopy` and `checkpoint-create-as`. `blockresize` ended that QEMU, and so aborted the move.
`suspend` and `resume` worked after each move, and the suite's tests of enrolment by `virsh migrate`, and of a `resume` within the Load, passed.
Two things got through, each in three runs of three, and neither in its control. `virsh qemu-monitor-command --hmp cont` still lost the write. And after `snapshot-create-as --disk-only --reuse-external` on that copy, the moved VM wrote to the overlay, while its definition named the old disk. With a file for a disk, that move was aborted.
After the mends, in one run each, `--hmp c` was refused and the write survived, and [that snapshot](libvirt-snapshot-of-the-waiting-copy.md) aborted the move.
