# jobs-halt-in-one-cell: a halted roll went on patching in its other cells

**Fixed.**

**Found by.** The check of the promises.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it with seed 36007 (P85). A guest died on a host of one cell, and the job was shown as `halted`.
The other cell began a patch 2.3 s later, and then a move to that host.

**Cause.** Only a cell that has a failed host halts. The others heeded only its `held`, which is set only if the failed host had the patch.

**Fix.** A part starts no move and no patch while any other part has halted, and aborts the moves that it has prepared. The patch is not put in doubt by that.

**Test.** `halted_roll_goes_on_in_other_cells` failed in both modes before the fix. Each case then passed 5 runs of 5, on a loaded machine. `Rolls.OneThatHasHaltedInAnotherCellStartsNothing` is the unit test.

**Cost.** None.

**Review.** A second reader tried to break it by reading, and found nothing.
