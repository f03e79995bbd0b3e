# cells-restored-move-of-a-deleted-guest: a backup from mid-move lists a host twice, if it has changed its cell and the guest has been deleted

**Open.** If a backup shows a guest in mid-move, and before it is restored the destination is given to another cell and the guest is deleted, that host is listed twice. The guest stays `unknown` and can't be deleted, and its job never ends.

**Found by.** A tester of [the fix for a guest that still runs](cells-restored-move-leaves-a-ghost.md).

**How it showed.** The destination was `unreachable` in its old cell and `in_service` in the new. The cancelled job stayed `cancelling`, and `ferry vm delete` said that the guest was migrating. Nothing was destroyed.

**Cause.** `drop_guests_found_in` (`stored_records.cc`) drops such a move only if another cell has its guest, and none has a deleted one.

**Fix.** None has been tried, for lack of time. The old cell could drop the move once the new cell has heard its destination, so that the guest is presumed lost, as in [B29](B29-loss-dropped-after-a-restore.md).
That takes an election, so it must be shown that the source's report can't bring the move back, or the cell would elect for ever.

**Test.** `restored_move_of_a_deleted_guest_leaves_a_ghost` is expected to fail. With a backup from before the move, it passed the tester's one run.

**Cost.** None.
