# status-election-forgets-rejected-frames: an ended move's count of rejected frames fell at an election

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** `stale_frames` went from 8 to 4, when the source's outcome had come after the destination's.

**Cause.** An ended move was stored again only if its stall or its missing ranges changed.

**Fix.** It is also stored when its epoch, its pauses, its rejected frames or its whole handover change.

**Test.** `election_forgets_rejected_frames` in tests/bugs.

**Cost.** At most one more write for such a move.
