# status-first-controller-pages-nothing-of-a-cut-off-cell: a guest's loss was not paged while the first controller could not reach its leader

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** Read in the code, and then run: with two controllers cut off from each other, but not from the store, a lost guest was never announced.

**Cause.** Only the first controller announced concerns.

**Fix.** If that one has said for 5 s that a cell has no leader, the controller that does lead it raises and clears the cells' concerns, provided that it hears every cell.

**Test.** `first_controller_pages_nothing_of_a_cut_off_cell` in tests/bugs.

**Cost.** Meanwhile another cell's concern may be announced by both.
