# cells-merged-cell-leaves-half-a-write: a cell that was merged away could leave half of a decision to its heir

**Fixed.** Found by a reading of the code, by a model.

**How it showed.** It takes a leader that dies inside [a large write](store-half-stored-decision.md), and a hosts file that drops its cell before another is elected. It was not shown on real processes.

**Cause.** Only a cell's own next leader finished such a write.

**Fix.** A leader first finishes any such write of a cell that is neither listed nor led.

**Test.** `Records.AnotherCellFinishesTheWriteOfOneThatIsGone`.

**Cost.** One more listing at each election, and a read for each cell that is gone.
