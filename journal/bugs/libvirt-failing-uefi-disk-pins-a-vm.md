# libvirt-failing-uefi-disk-pins-a-vm: after one failed flush of its UEFI variables a VM can never leave its host

**Open.** Found by an independent check of real VMs under faults, by a model.

**How it shows.** One flush fails at the stop of a move. Every later move stops the VM for a moment, and is aborted with "QEMU can't save the VM". The same goes for a VM that has arrived on a disk that goes on failing.

**Cause.** QEMU's migration fails if the flush of any file does. This file is not opened for direct I/O, and QEMU then seems to remember one failure for good.

**Why it is open.** No fix was tried. The variables travel in the state, so the idea was to reopen the node with `cache.no-flush` for the save. But `blockdev-reopen` itself begins with a flush. To set that at QEMU's start would lose the flush at a shutdown, and on shared storage the source's late writes could replace the destination's.

**Test.** `uefi_disk_fails_in_a_move pinned`, an expected failure.
