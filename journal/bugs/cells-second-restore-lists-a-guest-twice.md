# cells-second-restore-lists-a-guest-twice: after two restores and a change of cell, one guest is listed twice

**Open.** It was found at the very end, and no fix was tried.

**Found by.** A tester who attacked the fixes for [a restored move](cells-restored-move-of-a-deleted-guest.md).

**How it showed.** A backup was taken in mid-move, and the destination was later given to another cell. The guest moved on, its new host was cut off, and the backup was restored. So was a second backup, taken after that, and the first source rebooted.
When the cut healed, the guest was `presumed_lost` in its old cell and `running` in its new one, and a request by its name got 409, in 3 runs of 4. Nothing was lost (P29, P31, P36).

**Cause.** Not found. Nor is it known whether those fixes brought it.

**Test.** `second_restore_lists_a_guest_twice`, which is expected to fail, and does not always.

**Cost.** None.
