# rolls-silent-rack-stops-later-cells: a silent rack kept every later cell from its turn

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A roll's cells took turns, and a rack of the first was silent. No host was down, yet no other cell began.

**Cause.** A turn passed only when its cell was through.

**Fix.** It also passes once the cell has stood idle for 12 s with hosts that it can't take on: silent, vetoed or blocked ones. The cell then waits last in line. One with a host down, or with the canary, keeps its turn.

**Cost.** A rack that returns waits until the other cells are through or idle.

**Test.** `silent_rack_stops_later_cells`, `CellsOfARoll.OneWithASilentRackPassesItsTurnAndGetsAnother` and `CellsOfARoll.OneWhoseCanaryIsSilentKeepsItsTurn`.
