# libvirt-hung-uefi-disk-freezes-a-leaving-vm: a move stopped a VM for as long as its source's disk for UEFI variables hung

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**How it showed.** The move was aborted as "the guest did not stop", and the VM ran on neither host.

**Cause.** QEMU stops the vCPUs and then flushes every file, and that of the variables is dirty since the boot.

**Fix.** `Domain::give_up()`, with which both drivers begin a handover, flushes that file on another thread while the VM still runs. If that takes 4 s the move is aborted, and the VM has not stopped. A hang that begins between the two flushes still stops it.

**Cost.** One more flush in each handover of a UEFI VM, before the stop. Such a VM can't leave while that disk hangs, even in the rare case that QEMU has nothing to flush.

**Test.** `uefi_disk_fails_in_a_move leaving`. It has no form for an enrolled VM. Its first form began the hang while the firmware still wrote variables, so the VM waited for its own write, with or without the fix.

**A regression, which is open.** An independent check of this fix, by a model, suspended and resumed a VM, so that QEMU had nothing to flush. It used to leave a host whose disk hangs, and now runs on there. `uefi_vm_with_nothing_to_flush_cannot_leave` is expected to fail. We kept the fix, since a frozen VM is worse.
