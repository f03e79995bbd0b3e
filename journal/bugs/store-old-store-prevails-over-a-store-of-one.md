# old-store-prevails-over-a-store-of-one: a store that was recovered with fewer members lost to the one that it had replaced

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** Two of three members were down. The third was recovered as a store of one, and confirmed 20 writes. When all three started with the first list, the other two resumed the old store, and answered without those writes. With five members recovered as three, `status` advised a recovery that lost them.

**Cause.** A disk whose label lacks a listed name has no claim, since it may come of a slip in a list (B10). That rule came before the lineage, which showed that the smaller store was made from the other.

**Fix.** Such a disk now stops the restart if its lineage has the other store, and the members ask an operator to choose. It does not simply win: `recover` with a short list never asked whether the others were gone. A disk that has seen a majority work on without it still has no claim, so the status now tells the two cases apart. Where each of two disks may hold more than the other, `recover` names both and advises neither.

**Test.** `old_store_prevails_over_a_store_of_one`, also with `five`, and `Descent.AStoreOfFewerMembersIsNotOutvotedByTheOneThatItReplaced`.

**Cost.** An operator must move the old members' `current/` away when such a store gets them back after a full stop. The members' status has one more field.
