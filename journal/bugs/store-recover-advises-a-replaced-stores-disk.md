# recover-advises-a-replaced-stores-disk: with a damaged label, `recover` advised a disk from before the last restore

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** The store had once been restored. One member's `current/store` was damaged, and the other disks were lost. `recover` refused, and its steps lost every write since the restore. It came with the fix that made `recover` look in `set-aside/`, and was in no release.

**Cause.** `holds_more` put any labelled disk above an unlabelled one of another cluster. The same line let `recover` on an old labelled disk pass over a newer one without a label.

**Fix.** A disk without a label is placed by its lineage, from its file and from its database. If that does not say which store replaced the other, `recover` names both disks and advises neither.

**Test.** `recover_advises_a_replaced_stores_disk`, and `Descent.ItsLineagePlacesADiskThatHasLostItsLabel`.

**Cost.** None.
