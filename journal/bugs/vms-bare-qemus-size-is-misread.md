# vms-bare-qemus-size-is-misread: the size of a bare QEMU with a DIMM, or with no `-m`, is misread

**Open.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Only `-m` is read, and without it all of the process's memory counts.

**Test.** `bare_qemus_size_is_misread` is expected to fail.
