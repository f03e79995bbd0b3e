# vms-bare-qemus-size-is-misread: the size of a bare QEMU with a DIMM, or with no `-m`, is misread

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Only `-m` is read, and without it all of the process's memory counts.

**Fix.** The backends of devices are added, and QEMU's default is 128 MiB.

**Test.** `bare_qemus_size_is_misread` failed before the fix.

**Cost.** None.
