# libvirt-vm-arrives-with-a-disk-error: a VM that moved while its storage was full stayed stopped, and was shown as running

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** The job completed, and nothing needed attention. The VM stayed stopped once there was room, and `virsh resume` was refused.

**Cause.** QEMU repeats the failed request at `cont`. With an I/O thread it may stop again before it answers. The driver then took that answer for proof that the VM ran, so nobody tried again.

**Fix.** The answer counts only if no disk has failed since the `cont`. The same code runs a VM that comes back to its source.

**Test.** `vm_that_arrives_with_a_disk_error_never_runs` failed before the fix. Whether QEMU stops before it answers is chance, so it makes six moves.

**Cost.** None.

**The give-back.** The same scene was run with the destination's QEMU killed in each handover. The VM ran again on its source in 6 tries of 6. An enrolled VM was only read: its driver asks QEMU for its state, and does not infer it.
