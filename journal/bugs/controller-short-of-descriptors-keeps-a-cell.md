# controller-short-of-descriptors-keeps-a-cell: a controller kept a cell that it could not lead

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The next in line was at its limit of descriptors. After 60 s the cell had no leader, though a third controller was sound.

**Cause.** It only logged its failure to open the cell's worker, and the election went by heartbeats alone.

**Fix.** It resigns that term, and its heartbeat tells the others to pass it over for 5 s.

**Test.** `short_controller_keeps_a_cell_it_cannot_lead` in tests/bugs.

**Cost.** A fleet's only controller tries again after 5 s, and not after 0.2 s.
