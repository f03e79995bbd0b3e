# libvirt-failed-write-passes-for-flushed: a move completed although its destination had failed to write a TPM's state or UEFI variables

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** With `/var/lib/libvirt/swtpm` full, the destination kept the waiting copy's blank TPM, and the source erased the real one. A failed write of UEFI variables left the template in their file.

**Cause.** Neither swtpm nor QEMU fails a command for such a write, and `syncfs()` reports only a failed write-back.

**Fix.** swtpm replaces the state's file as it loads a state. The Load now fails unless that file's inode or time has changed, so the VM goes back. Ferry's hook lets the agent see the file, but not read it. A destination that can't see it refuses the VM before the stop.

QEMU writes the variables only once the VM runs, and logs a failure. `ferry-qemu` looks for that line, and takes it as a failed flush: the move waits, and the source keeps its file.

**Test.** `full_disk_loses_an_arriving_tpm`, in both forms, and `failed_write_loses_uefi_variables`. The hook has not run under AppArmor since this change.

**Cost.** One `stat()` while a VM with a TPM is stopped.
