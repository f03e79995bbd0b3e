# store-late-restored-member-wipes-the-store: a second restored member, started late, replaced a store that had confirmed writes

**Fixed.** Found by an independent check of [an earlier fix](store-two-restores-confirm-writes-at-once.md), by a model.

**How it showed.** Two members were restored. One started, confirmed writes with the third, and then lost its majority. The other was started, and all joined its store, which lacked those writes.

**Cause.** A recovered member heeded only a store that worked, or was being founded.

**Fix.** It also waits if it sees a store that its recovery did not replace, and that runs on a member or is on two disks. It says how to join that store, or to replace it.

That [was not enough](store-restored-member-wipes-a-waiting-store.md).

**Test.** `late_restored_member_wipes_the_store`, also with `earlier`.

**Cost.** The store waits for an operator. It may also do so after a restore on an empty disk, if the backup is of an earlier store than the others have.
