# status-lost-pages-after-a-restore: a lost move was shown without its missing pages

**Fixed.**

**Found by.** A second reader of an earlier fix.

**How it showed.** A second reader checked the port of [B29's reproducer](B29-loss-dropped-after-a-restore.md), and found that no test had a destination's outcome as the only
record of the missing pages any more. A form that has one failed in 3 runs of 5, and always if the new leader hears the source first. That breaks P7.

**Cause.** By reading: the source's outcome puts the move on record, but nothing then vouches for that move, so its destination is no party to it and its outcome is acknowledged unread.
If the backup has the guest and not the move, the move was not listed at all in one run.

**Fix.** A source that says that it died in a move, or lost it, vouches for that move, just as one that lists it does. And a destination's first report puts a lost move on record if only a backup names its guest.

**Test.** `loss_is_dropped_after_a_restore told source_first` failed before the fix, and so did `told control` in both orders, where the backup has the guest. Each then passed 5 runs of 5.

**Cost.** None.

**Review.** A tester tried to break it on real processes, with five losses of split guests across a restore, and it held.
