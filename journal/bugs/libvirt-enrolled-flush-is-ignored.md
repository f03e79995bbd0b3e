# libvirt-enrolled-flush-is-ignored: an enrolled VM moved although a disk's flush had failed

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**How it showed.** The storage had a write cache for each connection, and failed every flush. The move completed, and the guest then read old data where it had written new.

**Cause.** QEMU's own migration looks at the result of its flush, but `stop` and `xen-save-devices-state` drop it. A qcow2 disk was safe only because giving it up flushes again.

**Fix.** After the stop, `drives::flush()` flushes each writable disk, and the VM goes back if that fails. QEMU has no command for this, and the monitor's `qemu-io flush` gives no result.
`blockdev-reopen` flushes before it reads its options, so it gets options that contradict each other. Any answer but that complaint counts as a failure. Both answers were seen from a bare QEMU 7.2 and 10.0.

**Cost.** One more command in the stop of an enrolled VM's first move. QEMU skips a flush that has already worked.

**Test.** `enrolled_move_ignores_a_failed_flush`.
