# status-restore-erases-a-gone-hosts-loss: a restore erased a loss that the guest's own host could not tell of

**Fixed.** Found by a reading of the documents, by a model. They had called it physical.

**How it showed.** A guest was `lost`, and its host was away or had an empty disk. After a restore the answer was 404, `presumed_lost` or `unknown`.

**Cause.** Only the store and that host knew of the loss.

**Fix.** Three hosts keep the cell's proven losses, as they keep [a missed cordon](hosts-restore-forgets-a-missed-word.md), and a leader believes two of them. Each word names the cell and the store that had the loss. It is believed only in that cell, and only under another store. So without a restore no keeper changes any answer.

**Tried in vain.** The first version lacked those two names, and was undone: keepers that were off during a deletion, and returned in another cell, brought the guest back. To ask whether the dead host had changed cells mended only five runs of ten, since its neighbours can report first.

**What it does not cover.** Agents of 0.4 keep no losses. A host that neither the backup nor the hosts file has gets none back. One that only the backup has does: `restore_erases_a_retired_hosts_loss`, from an independent check by a model. Old disks of every member keep the store's id, so the keepers are not believed then. After a restore from before a deletion, two keepers that missed it list the guest as lost again, as its own host would.

**Test.** `restore_erases_a_gone_hosts_loss` in three forms, and `restore_erases_a_reported_loss leaving untold`, all failed before. `keepers_bring_a_deleted_guest_back`, in two forms, and `KeptLoss.*` guard against the first version's bug.

**Cost.** Up to 16 KiB more in the orders of three hosts. Losses beyond that are kept only by their own hosts.
