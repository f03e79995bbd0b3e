# cells-merged-cell-loses-a-cordon: a cordon was lost if it was given while its cell was being merged into another

**Fixed.**

**How it showed.** A new hosts file gave all of a cell's hosts to another. A cordon that the old cell confirmed before its leader had read that file was missed by the new cell (P45, P118).

**Found by.** A tester of the controller's fixes.

**Cause.** [The fix for hosts that change their cell](cells-orders-stay-behind.md) awaited no release from a cell that the new file lacks, though that cell's leader may have the old file, and still take commands.

**Fix.** The new cell waits for any cell that is still led. If that cell ends without releasing its hosts, the new one has an election, and takes its records as they are.

**Test.** `cordon_is_lost_while_a_cell_is_merged` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** The hosts of a merged or renamed cell are not heeded until its leader has read the file, like any others that change their cell.

**Review.** On real processes, a tester had the old cell confirm a cordon in mid-merge, and killed its leader before that had read the file. The cordon held, in that one run. A neighbouring case did not: after a slip in one controller's file, the next election undid a later cordon or uncordon.
