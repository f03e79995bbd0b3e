# libvirt-qed-disk-is-not-refused: every waiting copy of a VM that wrote to a QED disk aborted

**Fixed,** by a refusal.

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** Each move was aborted with QEMU 7.2's assertion `!(bs->open_flags & BDRV_O_INACTIVE)`. The VM was unharmed.

**Cause.** The destination's QEMU writes to the image as it opens it. That happened in 2 moves of 2 while the guest wrote to new clusters, and in none of 9 while it did not. A QED image is marked as needing a check for some seconds after it grows.

**Fix.** A writable QED disk is an obstacle, like a disk with a cache. One that is read-only, or a backing file, is allowed, and moved in a trial.

**Test.** `Policy.AQedDiskMustBeReadOnly`.

**Cost.** An idle VM with such a disk could move, and now can't. Nothing tells beforehand whether it will stay idle.
