# status-backup-labels-stay: a backup's labels stayed on a guest that had moved with newer ones

**Fixed.** Found by a review of the journal, by a model.

**How it showed.** Under fake time: after a restore, a leader learned of the move from its source, and was replaced before the destination reported. The guest kept the backup's labels.

**Cause.** The first leader wrote the record again, so the next no longer took it for a backup's.

**Fix.** The record keeps the generation that its labels are of, until the guest's host is heard.

**Test.** `Figures.ABackupsLabelsGoThoughAnElectionComesBeforeTheirHostIsHeard`.

**Cost.** None.
