# cells-merge-brings-back-a-deleted-guest: a merge of cells brought back a deleted guest, as presumed lost

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A host went to a second cell and on to a third, where its guest was deleted. The third was merged into the first, which listed that guest again.

**Cause.** A cell that gets a host back looked for deletions only in the cell that the host had left for, and in those that the hosts file still has.

**Fix.** It looks in every cell that the store has ever had. One function now lists those, for all three callers.

**Test.** `merge_brings_back_a_deleted_guest`, which failed before the fix.
