# libvirt-failed-flush-outlasts-its-source: a move never ends once its destination has failed to flush a TPM or UEFI variables

**Open.** The VM runs on, and its source keeps its own files.

**Found by.** An independent check of real VMs under faults, by a model.

**How it shows.** The move and its job go on even after the source has rebooted, and the VM can't move again.

**Cause.** A destination finishes only once the flush has worked, or the source itself has said that it is gone. It must not simply finish on a controller's word: if that is wrong, the source gets the proof, and erases the only good copy of the TPM's state.
It needs an ending that tells the source to keep that copy. That was not built.

**Test.** `failed_flush_outlasts_its_source` is expected to fail.
