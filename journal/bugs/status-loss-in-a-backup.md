# status-loss-in-a-backup: a restored backup showed a running guest as lost

**Fixed.**

**How it showed.** A backup was taken while a live host was wrongly declared dead. The loss was retracted and the guest moved on. The backup was restored while its new rack was silent, and it was shown as `lost` (P30).

**Found by.** A tester of the operator's tools.

**Cause.** A stored loss was final, whichever store had recorded it.

**Fix.** A loss that only a backup tells of is shown as `presumed_lost` until every host of the cell has been heard or found dead. Then it is `lost` for good, with an event.

**Test.** `backup_calls_a_running_guest_lost` failed in both of the tester's runs, and passed 5 runs of 5 in each mode after the fix. `Restored.ALossInTheBackupIsInDoubt…` covers a true loss.

**Cost.** After a restore, each lost guest that was not yet deleted is announced again.

**Review.** A tester tried to break its latest fix by reading, and it held.
