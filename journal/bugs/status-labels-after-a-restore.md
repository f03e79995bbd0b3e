# status-labels-after-a-restore: a restore put old labels back on a guest that had moved since

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A guest was relabelled and then moved, which gave its host the new labels. After a restore it had the backup's again, so its budgets and policies no longer selected it (P21, P63, P95).

**Cause.** A leader never took labels from a report of a guest that it had a record of.

**Fix.** A guest from a backup gets the labels of its image, if that is of a later generation than the record. While hosts contradict each other about it, it has the backup's. It can't be relabelled until a host has reported it, or that change would be undone in turn.

**Test.** `backup_undoes_the_labels_of_a_moved_guest` failed before the fix, and passed 5 runs of 5 after it. `Restored.AGuestThatHasMovedGetsItsLabelsFromItsHost` covers the refusal, and `Lies.ALiarLeavesNoLabelsOnAGuestFromABackup` a false claim.

**Cost.** After a restore, relabelling a guest whose host is silent gets 503. [One gap](status-backup-labels-stay.md) was closed later.

**Review.** A tester tried to break its latest fix by reading, and it held.
