# libvirt-rollback-of-an-early-snapshot: a rollback in a VM's definition was undone, if its snapshot was taken just after a move

**Fixed.**

**Found by.** A tester of recent fixes.

**How it showed.** An external snapshot was taken within 4 s of the VM's arrival. A `virsh define` that rolled it back, however much later, was overwritten (P96).

**Cause.** [The earlier fix](libvirt-rollback-undone.md) compared the disks with those from before the move until it had four times found the VM fit to move. A VM with a snapshot is not.

**Fix.** An overlay that the definition has been seen with is never added again. So, by reading, a rollback is undone only if it comes before the next look at the domain, which is about a second after the snapshot.

**Test.** `rollback_of_an_early_snapshot_is_undone`. The tester's form of it failed 3 runs of 3 without the fix. It passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester read the change and found no fault. Three older cases, of a rollback and of snapshots that meet a handover, passed once each on real processes.
