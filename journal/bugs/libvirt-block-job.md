# libvirt-block-job: a move during `virsh blockpull` damaged the disk

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A VM was stopped for a move while a block job ran, and its destination refused it. Back on its source the job finished, and dropped the backing file, but the disk no longer held that file's data. If the move completed instead, the job vanished without a word.

**Cause.** QEMU gives up a disk at the stop, but its jobs run on. One that pulls a backing file then reads without writing. Ferry kept out of the way of libvirt's jobs and of disks that show a `<mirror>`, and a pull or a commit is neither.

**Fix.** `ferry-qemu` asks QEMU for its block jobs every second and just before the stop. A VM that has one can't move until it ends, as under `virsh migrate`. A job that is started in the few milliseconds between that question and the stop is not seen.

**Test.** `move_breaks_a_block_job`, and its variant `back`. Before the fix the first lost its job, and the second its data. In two of three runs with a job of 30 MB/s or more the VM did not run again at all; the likely cause was [found later](libvirt-blockpull-crash.md).

**Cost.** Such a VM waits for its job. `ferry-qemu` asks QEMU two more questions each second.

**Review.** A tester moved VMs around commits, pulls, copies and backups, and it held. A command that waits out a handover did not, which is [another bug](libvirt-waiting-command.md).
