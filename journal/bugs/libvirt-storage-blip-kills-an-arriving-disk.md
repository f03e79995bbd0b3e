# libvirt-storage-blip-kills-an-arriving-disk: one failed read on the destination killed a qcow2 disk, and the move completed

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**How it showed.** The VM was shown as `running`, and none of its writes reached the disk again. Only libvirt's log said `Could not reopen qcow2 layer`.

**Cause.** The Load took QEMU's write lock as proof that it had taken a disk over. QEMU 7.2 takes the lock before it reopens the image, and if that fails it only logs it and drops the image's driver. Block devices and network disks had no check at all.

**Fix.** The Load asks QEMU for its nodes, which fails if any has no driver, whatever its storage. The VM then goes back. An enrolled VM arrives by the same code.

**Cost.** One more query of QEMU in the blackout.

**Test.** `storage_blip_in_a_handover arrival`, also `enrolled`.
