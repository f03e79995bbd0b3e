# store-restored-member-wipes-a-waiting-store: a second restored member replaces a store of which it can reach only one disk

**Fixed.** Found by an independent check of [an earlier fix](store-late-restored-member-wipes-the-store.md), by a model.

**How it showed.** Two members were restored. One confirmed writes with the third, both stopped, and only the first returned. The other restored member was then started, and all three ended in its store, which lacked those writes.

**Cause.** `has_begun_unreplaced_store` takes a store on one idle disk for one that never started.

**Fix.** A recovered member waits if it sees any disk of a store that its recovery did not replace, even one with a damaged label. The only exception rests on evidence: the other member has held its disk ever since its own `recover`, and has never run that store. That is kept only in memory, since a file could come back with an old disk.

**Test.** `restored_member_wipes_a_waiting_store`, also with `unlabelled`. Both failed before. `two_restores_confirm_writes_at_once` guards the exception.

**Cost.** The members' status has one more field. If two members were recovered, and the one that gave way is restarted before the other starts, the store waits for an operator.
