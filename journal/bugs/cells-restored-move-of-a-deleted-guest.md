# cells-restored-move-of-a-deleted-guest: a backup from mid-move lists a host twice, if it has changed its cell and the guest has been deleted

**Fixed.**

**Found by.** A tester of [the fix for a guest that still runs](cells-restored-move-leaves-a-ghost.md).

**How it showed.** The destination was `unreachable` in its old cell and `in_service` in the new. The cancelled job stayed `cancelling`, and `ferry vm delete` said that the guest was migrating. Nothing was destroyed.

**Cause.** `drop_guests_found_in` (`stored_records.cc`) dropped such a move only if another cell had its guest, and none has a deleted one.

**Fix.** The old cell now drops the move once, since the restore, another cell has heard its destination and the old cell has heard its source, or has it as dead. A guest that the source has, or that another cell has found, is treated as before.
The guest is then judged as if the backup were from before the move: it is `presumed_lost`, as in [B29](B29-loss-dropped-after-a-restore.md), and can be deleted.
The same write marks the guest's record, so that this is done only once. A report that brings the move back therefore can't make the cell elect for ever. That is by reading: no test brings it back.

**Test.** `restored_move_of_a_deleted_guest_leaves_a_ghost` failed in each mode before the fix, and passed 5 runs of 5 in each with it. It now also checks that the guest is presumed lost, and can be deleted.

**Cost.** One more election in that cell, each time that the ends of such moves have been heard. The move is no longer listed, and gets no after-move command.

**Review.** A tester broke the first form of this fix on real processes: it [called a running guest lost](cells-dropped-move-calls-a-running-guest-lost.md), which is now fixed. A report that brings the move back was not tried.
