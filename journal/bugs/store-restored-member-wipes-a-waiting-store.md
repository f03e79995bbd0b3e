# store-restored-member-wipes-a-waiting-store: a second restored member replaces a store of which it can reach only one disk

**Open.** Found by an independent check of [an earlier fix](store-late-restored-member-wipes-the-store.md), by a model.

**How it showed.** Two members were restored. One confirmed writes with the third, both stopped, and only the first returned. The other restored member was then started, and all three ended in its store, which lacked those writes.

**Cause.** `has_begun_unreplaced_store` takes a store on one idle disk for one that never started.

**Fix.** None has been tried.

**Test.** `restored_member_wipes_a_waiting_store` is expected to fail.
