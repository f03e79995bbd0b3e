# jobs-lowered-ceiling-is-exceeded: a job of two cells started moves beyond its lowered max_in_flight

**Fixed.** Found by an independent check of clients' records, by a model (P57, P61 and P120).

**How it showed.** The ceiling went from 6 to 2 while one cell had three slow moves, and the other went on starting moves. Or it went to 1 when one cell was through, a host was then retried in each cell, and both moved a guest at once.

**Cause.** A cell counted only its own moves against its share. And a change made only the part that was through take turns, so the other kept a share that the first then took.

**Fix.** After a change, what the other cells have in flight beyond the rest of the ceiling counts against a cell's share. A cell that is not known to have the lower ceiling counts as using all of it. A change that leaves any part without a share makes every part take turns.

**Test.** `lowered_ceiling_lets_another_cell_start_moves` and `retries_in_two_cells_exceed_a_lowered_ceiling` failed before.

**Cost.** After a ceiling is lowered, no cell starts a move for about half a second, and nor does a new leader until it has news of the job's other cells. Both waits last while one of those has no leader.
