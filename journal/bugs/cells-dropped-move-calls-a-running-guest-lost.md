# cells-dropped-move-calls-a-running-guest-lost: after a restore, a guest that ran on a silent host was called lost

**Fixed.**

**Found by.** A tester of [the fix that caused it](cells-restored-move-of-a-deleted-guest.md).

**How it showed.** A backup showed a guest in mid-move. The destination was then given to another cell, the guest moved on there, and the source rebooted. The backup was restored while the guest's host was cut off. The running guest was called `lost`, and `ferry vm delete` exited with 0 (P27, P30, P107, P116, P130).

**Cause.** `drop_moves_that_nobody_has` marked the guest's record by clearing its store's id. That means a record of 0.2, whose guest is taken to have died if its host has rebooted.

**Fix.** The mark is now an id that is neither 0 nor a store's, so the record is judged like any other of a backup.

**Test.** `dropped_move_calls_a_running_guest_lost` failed its one run without the fix, and passed 3 runs of 3 in each mode with it.

**Cost.** A guest's record can hold that reserved id, with all 64 bits set.

**Review.** The tester who found the bug also proposed this change, so this is no independent review. On real processes, once each, the guest was presumed lost with and without a reboot of the source, and its deletion was not called done while it ran. A guest that had really been deleted was presumed lost. All three had failed before. A second restore of a marked record was not tried.
A second tester took a backup after the guest was presumed lost, restored that too, and rebooted the source again. In 4 runs of 4 the guest stayed `presumed_lost`, and `ferry vm delete` exited with 3 while its host was silent. But in 3 of them a request for it by name got 409 once the cut had healed, and in two still did after 40 s. The one that was looked into listed the same uid twice: as `presumed_lost` in the old cell, and as `running` in the new. One run without the second restore and reboot listed it once. The cause was not found.
