# status-lost-move-count: a lost move showed no page missing, beside its missing ranges

**Fixed.**

**Found by.** The check of the promises.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it with seed 36019 (P7): 0 pages missing, and ranges of 3,714 pages. The move had in truth completed.

**Cause.** The loss of a guest that is being deleted is not retracted, but the destination's later figures overwrite the count and leave the ranges.

**Fix.** A lost move never shows fewer missing pages than its ranges list.

**Test.** `lost_move_contradicts_itself`, which failed in 5 of 5 runs before the fix. It runs in post-copy only, as it needs a split guest with many pages to come.

**Cost.** None.

**Review.** On real processes, a tester added elections before and after the destination's late figures, and restarts of its agent. The count equalled the ranges each time.
