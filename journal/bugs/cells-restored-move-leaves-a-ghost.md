# cells-restored-move-leaves-a-ghost: a backup from mid-move lists a host and a guest twice, if that host has since changed its cell

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A backup was taken while a move was prepared. The move completed, its destination was given to another cell, and the backup was restored. That host was then `unreachable` in the old cell and `in_service` in the new, the guest was both `unknown` and `running`, and the cancelled job stayed `cancelling`.
It showed in 2 runs of 2, each watched for 20 s. Nothing was destroyed.

**Cause.** `guests_of` (`stored_records.cc`) sets a move aside only if its guest's host has left the cell. `Observer::add_migration` then makes the destination afresh, and waits for it for ever.

**Fix.** A guest that only a backup names, and shows on its way to a host that has left the cell, is now [sought in the other cells](cells-restored-guest-is-listed-twice.md) too.
If one has seen it since the restore, in a later generation, the old cell drops its records of the guest and of the move. Until another cell has seen the guest, nothing changes: it stays `unknown`.
The move is not simply left out, since the guest would then be called gone while it may run on a host that nobody has heard.

With the guest dropped, its job said "was deleted before it had moved" when it was resumed. That is now said only if the deletion is on record. Otherwise the job fails with "has been deleted, or is now in another cell".

**Test.** `restored_move_leaves_a_ghost_host` failed 2 runs of 2 before the fix. With it, it passed 5 of 5 in each mode, as did its variant `resume`. It now also checks that the job ends.

**Cost.** At most one more election in that cell for each time that guests are found. The move is no longer listed, and its job does not count it.

**Review.** A tester read the change, and saw no way to break it.
A tester later ran it on real processes, once for each case. It held when the move had been aborted, when the guest had moved on within the old cell, and when the source changed its cell instead. It did not hold, in 2 runs of 2, when the guest had been deleted before the restore: the host was listed twice, the job stayed `cancelling`, and the guest could not be deleted.
