# libvirt-late-answer-kills-an-enrolled-vm: a libvirtd that restarted while QEMU was slow to obey Ferry ended the VM

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**How it showed.** The handover's `stop` waited for a disk, or its save for a TPM, and libvirtd restarted. The move was aborted, and the VM was dead. A query that waited for hung storage did the same with no move.

**Cause.** QEMU gives a late answer to whoever is connected by then. The new libvirtd's answers were off by one, so it took the monitor for broken.

**Fix.** QEMU accepts no connection while the old one is open. So a keeper holds a copy of libvirtd's end. When libvirtd ends, it keeps that copy until QEMU has answered one more question.
If the copy can't be had, commands go without it.

**What failed.** At first `ferry-qemu` held the copy itself, during each command. The VM was still ended if that process died in the same seconds, as the form `alone` shows.

**Cost.** One idle process for each enrolled VM, and one search of libvirtd's descriptors for each connection.

**Test.** `restarted_libvirtd_kills_an_enrolled_vm` and `hung_storage_and_a_restart_kill_an_enrolled_vm`. Without the fix, the first one's form with a slow flush has passed once; its form `tpm` failed each time.
