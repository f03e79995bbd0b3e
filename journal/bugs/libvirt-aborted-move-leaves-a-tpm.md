# libvirt-aborted-move-leaves-a-tpm: a destination kept its waiting copy's TPM if the source gave the move up

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**Cause.** The copy's keeper keeps that state if the source may be dead. It took the source's own `SourceGone` for a death, since both have the cause `HOST_GONE`.

**Fix.** Only the boot that held the image sends that message, and its disk still has the state. So a destination that hears it before its start records that no commit is left.

**Test.** `aborted_move_leaves_a_tpm` failed before the fix.

**Cost.** None.
