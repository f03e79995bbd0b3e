# status-deleted-guest-returns-in-another-cell: a deleted guest came back as lost when its host joined another cell

**Fixed.** Found by an independent check of the fixes to restores, by a model.

**How it showed.** It had died with its host and been made again. The running guest's name then got 409.

**Cause.** [A host's memory of deaths](status-restore-erases-a-loss.md) was held only against its present cell's deletions.

**Fix.** A cell lists no guest for a death that its host remembers from another cell.

**Test.** `deleted_guest_returns_as_lost` in tests/bugs, and `forgotten_test.cc`.

**Cost.** None.
