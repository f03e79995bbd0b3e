# libvirt-checkpoints: a move dropped a VM's checkpoints without a word

**Fixed.**

**Found by.** Its developer, while following up a reader's doubt.

**How it showed.** A VM had a checkpoint, on which an incremental backup rests. Its move completed, and `virsh checkpoint-list` on the new host showed none.

**Cause.** Only the source's libvirt keeps that list. Ferry looked for snapshots, but not for checkpoints.

**Fix.** A VM with checkpoints can't move, and the reason is shown.

**Test.** `move_drops_checkpoints` failed before the fix, and passed 5 runs of 5 after it.

**Cost.** Such a VM holds up an evacuation until its checkpoints are deleted. To keep them, save their XML, delete only their `--metadata`, and `--redefine` them on the new host; that has not been tried.

**Review.** A tester read it, and found no gap.
