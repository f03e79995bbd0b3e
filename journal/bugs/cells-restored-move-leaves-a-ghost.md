# cells-restored-move-leaves-a-ghost: a backup from mid-move lists a host and a guest twice, if that host has since changed its cell

**Open.**

**Found by.** A tester of the operator's tools.

**How it showed.** A backup was taken while a move was prepared. The move completed, its destination was given to another cell, and the backup was restored. That host was then `unreachable` in the old cell and `in_service` in the new, the guest was both `unknown` and `running`, and the cancelled job stayed `cancelling`.
It showed in 2 runs of 2, each watched for 20 s. Nothing was destroyed.

**Cause.** By reading: `guests_of` (`stored_records.cc`) sets a move aside only if its guest's host has left the cell. `Observer::add_migration` then makes the destination afresh, and waits for it.

**What was tried.** No fix: it was found too late to test one. A likely one is to leave out any move in flight whose source or destination has left.

**Test.** `restored_move_leaves_a_ghost_host`, which is expected to fail.

**Cost.** None.
