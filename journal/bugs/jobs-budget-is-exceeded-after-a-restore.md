# jobs-budget-is-exceeded-after-a-restore: after a restore, two guests with a budget of one moved at once

**Fixed.** Found by an independent check of clients' records, by a model (P63).

**How it showed.** A guest was split in one cell, a backup was restored, and another cell moved a second guest of its budget. Either the backup called both ends of the first move dead, and their switch was down. Or the guest had got its label since the backup, and its destination's agent was down.

**Cause.** A cell's count was taken to be complete without the hosts that were dead, even if only a backup said so. And labels were learned again only from an image that ran.

**Fix.** A host that only a backup calls dead counts as unheard. While a move's destination is unheard, the labels are taken from its source.

**What it does not cover.** A label that was given in mid-move is only on the destination.

**Test.** `budget_trusts_deaths_in_a_backup` and `budget_misses_a_relabelled_guest_after_a_restore` failed before.

**Cost.** If a cell has two listed hosts that are still dead after a restore, guests with budgets wait until the power probe or an operator says so again.
