# libvirt-suspended-vm-without-disks: after an aborted move, a suspended VM never took its disks back

**Fixed.**

**Found by.** A tester of the earlier fixes for libvirt.

**How it showed.** A suspended VM was stopped for a move, and refused. `virsh blockresize` then ended its QEMU. Its disks were not locked, and if another file took a disk's name, `virsh resume` overwrote that file.

**Cause.** QEMU takes its disks back at `cont`, which a suspended VM must not get.

**Fix.** QEMU also takes a disk back when it is exported. So `ferry-qemu` exports each, for a moment, on a socket that has no name. For the next move, `xen-save-devices-state` gives them up again, since QEMU can't save a VM twice without running it.

**Test.** `suspended_vm_is_left_without_disks` failed 3 runs of 3 before the fix, and its form `replaced` 2 of 2. `test_a_suspended_vm_stays_suspended_wherever_it_goes` moves such a VM again.

**Cost.** It rests on side effects of two commands, which were tried only with QEMU 7.2. QEMU still refuses `virsh save` until such a VM has been resumed.

**Review.** A tester tried it on real processes: two aborts and then a move held, with an iothread, a backing chain, and SCSI, shareable and CD drives. By reading, a full `/tmp` keeps the disks from being taken back; that was not run.
