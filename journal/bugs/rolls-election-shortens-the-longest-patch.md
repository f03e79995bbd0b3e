# rolls-election-shortens-the-longest-patch: a roll began a patch that could not end in its window

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** After an election 22 s into a patch of 30 s, the next began with 18 s left.

**Cause.** The patch was timed from the leader's start.

**Fix.** The date of its first run is stored.

**Cost.** A write for each patch. Time with no leader counts as part of the patch, up to its deadline.

**Test.** `election_shortens_the_longest_patch`, and `Evidence.ANewLeaderKnowsWhenAPatchBegan`.
