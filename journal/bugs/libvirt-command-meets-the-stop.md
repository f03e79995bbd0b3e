# libvirt-command-meets-the-stop: a command of libvirt's that met a VM's stop ended the VM, or lost its writes

**Fixed.**

**Found by.** A tester of [an earlier fix](libvirt-waiting-command.md).

**How it showed.** A `virsh blockresize` that QEMU read after it had given its disks up ended QEMU, and the VM was lost. An external snapshot between Ferry's last look and the stop went unseen, so the destination ran the VM on the disk beneath.

**Cause.** QEMU obeyed libvirt until the VM had been saved, which is after the last checks.

**Fix.** QEMU reads only Ferry's monitor from before those checks. They now also compare the node that each drive writes to with that of the offer.

**Test.** `command_meets_the_stop`, with `resize` and with `snapshot`. Each failed its one run before the fix, and passed 5 runs of 5 after it.

**Cost.** libvirt's commands wait from a few milliseconds earlier. There are three more questions to QEMU before the stop, while the VM still runs.

**Review.** On real VMs, a tester gave a snapshot, a disk's hot-plug or `virsh blkdeviotune --live` at moments around the stop, in 30 moves. No VM ended, and each snapshot and hot-plug either failed or aborted the move. But `blkdeviotune` succeeded and was lost 5 times, in a window of about 10 ms after the last look at the domain's XML.
