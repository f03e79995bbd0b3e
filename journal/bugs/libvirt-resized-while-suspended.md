# libvirt-resized-while-suspended: a suspended VM could never move once its disk was grown, for a false reason

**Fixed.**

**Found by.** A tester of the fixes for real VMs.

**How it showed.** A suspended VM's move was aborted, and its disk was then grown. Each later move was refused because a size had changed since its offer, which was not so.

**Cause.** QEMU can't save a VM twice without running it, so each move sent the first state, with the sizes of that time.

**Fix.** Such a VM is shown as waiting, with the advice to resume it.

**Test.** `resized_suspended_vm_never_moves`: the tester's form of it failed before the fix, and it passed 5 runs of 5 after it.

**Cost.** It holds up an evacuation until it is resumed.

**Review.** On real VMs, a tester made other changes to a suspended VM after an aborted move. It moved after a reset, and was shown as waiting after a disk's hot-plug. But after `virsh desc`, `blkdeviotune` or an external snapshot, each move was refused because the domain had changed since its offer, which was not so.
