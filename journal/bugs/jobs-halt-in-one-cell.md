# jobs-halt-in-one-cell: a halted roll went on patching in its other cells

**Open.** If a roll halts because a host that it has not yet patched has failed, its other cells go on moving guests and patching hosts while the job is shown as halted.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it with seed 36007 (P85). A guest died on a host of one cell, and the job was shown as `halted`.
The other cell began a patch 2.3 s later, and then a move to that host.

**Cause.** Only a cell that has a failed host halts. The others heed only its `held`, which is set only if the failed host had the patch.

**What was tried.** Nothing yet.

**Test.** `halted_roll_goes_on_in_other_cells`, which fails in both modes.

**Cost.** None.
