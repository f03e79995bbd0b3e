# status-lost-move-forgets-its-stall: a move with 7.5 s of stall was shown as lost with none

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** Once, in a record (seed 72113). It did not repeat when a split guest and its agent were killed together, since the image is then still there.

**Cause.** By reading, either an election lost the figure, or the destination had lost the image with its log of stalls, and reported 0.

**Fix.** A paused move's figures are stored. A death that comes with no stall changes no figure, and the time since the last one stays in the bound.

**Test.** `Figures.ADeathWithNoFiguresLeavesTheStallThatWasKnown`. `lost_move_forgets_its_stall` in tests/bugs is the scene that did not show it.

**Cost.** None.
