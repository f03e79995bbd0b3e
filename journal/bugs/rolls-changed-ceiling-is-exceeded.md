# rolls-changed-ceiling-is-exceeded: a patch began above a ceiling that had been lowered

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** Two cells had two hosts down each, and the ceiling went from four to three. One cell then began a fourth patch.

**Cause.** Its new share was free, while the other cell was still above its own.

**Fix.** The news carries each cell's count, and what is above a share counts against the other cells.

**Tests.** `changed_ceiling_is_exceeded`.
