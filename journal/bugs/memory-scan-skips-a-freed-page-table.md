# scan-skips-a-freed-page-table: on some kernels a hybrid move could miss pages that a balloon had discarded

**Fixed,** though never seen. Found by a model that read the kernel's and QEMU's sources.

**How it would show.** A VM writes all of 2 MiB and reports it free, and QEMU discards it. From Linux 6.14 the kernel may then free that page table.
Until a later patch, `PAGEMAP_SCAN` reports no write in a range that has no table. The destination would keep the old contents, with no sign.

**Cause.** Ferry trusted every kernel from 6.12 on by its version.

**Fix.** `WriteTracker::check_kernel` goes through that very sequence on 2 MiB of shared memory, with both kinds of scan. If a page is missed, the host offers no hybrid mode, and no VM gets a tracker. A model guest discards no protected page, and needs no trial.

**Test.** `WriteTrackerTest.AKernelWhoseScanSkipsADiscardedRangeIsRefused` makes the scan skip the range.

**What was not run.** No kernel with this fault was to be had. So neither the wrong page, nor the trial's refusal of such a kernel, has been seen. That the trial makes such a kernel free the table rests on reading alone.

**Cost.** The trial writes 2 MiB twice at each probe of the hypervisor, and at each start of a real VM. A host with such a kernel moves its VMs by post-copy.
