# cells-opposite-orders-go-by-clocks: an uncordon could undo a later cordon that another cell had taken

**Fixed.** Found by a reading of the code, by a model.

**How it showed.** It takes two cells that both claim a host while their hosts files differ, and clocks that differ by more than the time between the orders (P45, P46). It was not shown on real processes.

**Cause.** Of two records, [the later date held](cells-slip-undoes-a-later-cordon.md).

**Fix.** A host's record notes the latest cordon of each cell that it has seen. An uncordon lifts no other.

**Test.** `TwoCells.AnUncordonByAFastClockLiftsNoCordonThatItsCellNeverSaw`.

**Cost.** An uncordon that truly came later, in a cell that had not seen the cordon or was led by 0.4.0, must be repeated.
