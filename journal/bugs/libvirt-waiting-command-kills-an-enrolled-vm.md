# libvirt-waiting-command-kills-an-enrolled-vm: a command that waited in a handover ended an enrolled VM's QEMU

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**How it showed.** libvirtd restarted in the handover, a `virsh blockresize` waited, and the move was aborted. QEMU failed an assertion.

**Cause.** QEMU is thawed before it has its disks back, and only the handover's lock kept other commands out. That is lost with libvirtd, or with `ferry-qemu` and its keeper together.

**Fix.** QEMU itself now refuses. Before the stop, each writable disk becomes the backing node of an empty image, and QEMU will not resize such a node or make a snapshot of it. It already refuses a job that would write to a disk that it has given up.
The hold keeps a save or a dump out, so the job that stands in for a lost lock now lasts from the hold's release until the VM runs, and somebody else's save or dump no longer passes for it.

These were argued, and not built. A job that is taken first: libvirt does not serve waiters in order. A copy of libvirtd's end of the monitor: it does not help if the command has been sent already.
An NBD export, which forbids a resize: it drops its claims when the disk is given up.

**Cost.** A few more commands before the stop. If the lock was lost, such a command fails, and must be given again.

**Test.** `waiting_command_kills_an_enrolled_vm`, and `test_enrolled_disks.py` for other commands and the keeper's death. Under QEMU 10.0 the commands were tried only on a bare QEMU.
