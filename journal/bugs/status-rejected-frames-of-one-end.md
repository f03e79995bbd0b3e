# status-rejected-frames-of-one-end: a move showed the rejected frames of only one of its ends

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** By reading: with 3 rejected at the source and 4 at the destination, `stale_frames` was 4.

**Cause.** The leader kept the larger count.

**Fix.** It keeps both, stores both, and shows their sum.

**Test.** `Figures.RejectedFramesAreTheSumOfBothEndsUnderAnyLeader`.

**Cost.** None.
