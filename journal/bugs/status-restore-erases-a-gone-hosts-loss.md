# status-restore-erases-a-gone-hosts-loss: a restore erased a loss that the guest's own host could not tell of

**Fixed.** Found by a reading of the documents, by a model. They had called it physical.

**How it showed.** A guest was `lost`, and its host was away or had an empty disk. After a restore the answer was 404, `presumed_lost` or `unknown`.

**Cause.** Only the store and that host knew of the loss.

**Fix.** Three hosts keep the cell's proven losses, as they keep [a missed cordon](hosts-restore-forgets-a-missed-word.md), and a leader believes two of them.

**Test.** `restore_erases_a_gone_hosts_loss` in three forms, and `restore_erases_a_reported_loss leaving untold`. All failed before.

**Cost.** Up to 16 KiB more in the orders of three hosts. Losses beyond that are kept only by their own hosts.
