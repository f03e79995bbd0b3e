# status-restore-erases-a-loss: a guest that had been shown as lost was gone after a restore

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** A guest that was created after the backup got 404. One that the backup had went from `lost` to `presumed_lost`.

**Cause.** A host remembered only a dead guest's id, and a power cut left no note at all.

**Fix.** A host notes each guest that runs there whole and is not leaving. Its next boot turns those into deaths. A death keeps the guest's description until a leader no longer lists it as lost, and a leader that lacks the guest lists it again. A guest that dies with its host in the middle of a move, or whose host loses its disk too, is still only presumed lost.

**Test.** `restore_erases_a_reported_loss` in tests/bugs, in three forms, and `forgotten_test.cc`.

**Cost.** One write on each host of a move. It is made on the disk's thread, and nothing waits for it.
