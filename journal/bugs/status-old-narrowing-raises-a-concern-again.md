# status-old-narrowing-raises-a-concern-again: a move to a named host raised `spread_narrowed`

**Fixed.** Found by an independent check of jobs under faults, by a model.

**How it showed.** A guest had once had to gather with its group, and had been parted from it. The concern came back when an operator moved it there again.

**Cause.** The guest's mark was never cleared.

**Fix.** Each move into a rack clears an old mark of that guest, and of a fellow that was left alone there.

**Test.** `old_narrowing_raises_a_concern_again` in tests/bugs.

**Cost.** None.
