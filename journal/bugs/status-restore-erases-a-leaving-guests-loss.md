# status-restore-erases-a-leaving-guests-loss: a restore erased the loss of a guest that had died while it moved

**Fixed.** Found by a reading of the code, by a model.

**How it showed.** Its source lost power before the handover. After a restore the guest got 404, or was `presumed_lost` for good (P6, P30).

**Cause.** A host can't tell by itself whether a guest that was leaving died with it, so it [noted nothing](status-restore-erases-a-loss.md).

**Fix.** The leader tells a guest's host of each proven loss that the host does not list. The rule of P30 no longer excuses every power cut. It excuses only a host that has lost its disk, is still off, or could not yet know.

**Test.** `restore_erases_a_reported_loss leaving`, with and without `older`. Both failed before.

[Other hosts keep the loss](status-restore-erases-a-gone-hosts-loss.md) in case that host returns only after the restore.

**Cost.** One write on the host for each such loss.
