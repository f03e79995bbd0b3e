# status-deletion-after-a-restore: after a restore, a guest was called deleted while it ran

**Fixed.**

**Found by.** A tester of the core.

**How it showed.** A guest had moved since the backup, and its new host was silent. `ferry vm delete` exited with 0, and the guest was listed as running when that host returned (P15, P27, P40).

**Cause.** A deletion was done as soon as the host in the guest's record said that it had no image, though the leader knew that the guest might be elsewhere.

**Fix.** A deletion ends only once the guest is accounted for. The record says whether the guest is still sought, so a guest that one leader found does not make the next wait.

**Test.** `deletion_misses_a_guest_that_moved_since_the_backup` failed before the fix, and passed 5 runs of 5 after it. `Restored.ADeletionWaitsForTheHostThatTheGuestMayHaveMovedTo` adds elections.

A tester of this fix found the same for a guest that the backup had as lost, and whose loss had been retracted since. That deletion now waits too. `deletion_misses_a_guest_that_a_backup_has_as_lost` failed before that, and passed 5 runs of 5 after it.

**Cost.** Deleting a guest that the leader has not seen takes until every host of its cell has answered or been declared dead. A guest's record has a new field.

**Review.** On real processes, a tester restored a backup that had the guest as lost, and killed the leader once before the deletion and twice during it. In that one run the deletion waited for the silent host, and was carried out on its return.
