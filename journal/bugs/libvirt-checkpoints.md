# libvirt-checkpoints: a move dropped a VM's checkpoints without a word

**Fixed.**

**Found by.** Its developer, while following up a reader's doubt.

**How it showed.** A VM had a checkpoint, on which an incremental backup rests. Its move completed, and `virsh checkpoint-list` on the new host showed none.

**Cause.** Only the source's libvirt keeps that list. Ferry looked for snapshots, but not for checkpoints.

**Fix.** At first, a VM with checkpoints could not move, and the reason was shown. Now [they follow it](../readiness.md#checkpoints).

**Test.** `move_drops_checkpoints` failed before the fix, and passed 5 runs of 5 after it.

**Cost.** A destination that fails just after the handover loses the records, so the next backup must be a full one.

**Review.** A tester read it, and found no gap.
