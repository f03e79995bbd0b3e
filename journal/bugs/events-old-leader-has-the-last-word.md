# events-old-leader-has-the-last-word: a move's last event was `preparing`, after `aborted`

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** Once, in a record (seed 91024).

**Cause.** A leader that had been cut off stored its unsent events when it returned.

**Fix.** A step of a move is dropped if a later leader has told of that move.

**Test.** `EventLogs.AnOldLeadersStepOfAMoveDoesNotFollowItsEnd`.

**Cost.** None.
