# libvirt-revert-and-restart-are-confused: a revert was taken for a restart, and ended the VM, and a restart was taken for a revert

**Fixed.**

**Found by.** An independent check of [an earlier fix](libvirt-resized-vm-restarts-outside-ferry.md), by a model.

**Cause.** That fix compared the new run's memory with each snapshot's, as text. libvirt rounds only a running domain's size. And a restart can have an old snapshot's size, or the same size in other nodes.

**Fix.** libvirt's status file names its job before the emulator runs. A `start` with no flag, whose QEMU loads no state, is no revert: we read that in the source of 9.0 and 11.3.
For a start with a flag, or if that file can't be read, the sizes still decide, but now part by part, and rounded.

**Test.** `revert_to_an_unrounded_size_ends_a_vm`, and `restart_like_a_snapshot_runs_outside_ferry` in both forms, failed before the fix.

**Cost.** None.
