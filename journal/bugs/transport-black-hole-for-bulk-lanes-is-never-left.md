# black-hole-for-bulk-lanes-is-never-left: a split guest stayed on a path that dropped its bulk lanes' large packets

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A path dropped large packets unless they were marked as urgent. The move dialled the same path every few seconds, and after 40 s lacked 95% of its pages.

**Cause.** Only the urgent lane's pings led to another path, and they passed.

**Fix.** If two channels of a split guest end by a bulk lane's silence while the urgent lane answers, with no bulk page between them, the move takes small segments for a minute.

**Test.** `black_hole_for_bulk_lanes_is_never_left` in tests/bugs.

**Cost.** A move whose bulk lanes fall silent twice for another reason is slower for that minute.
