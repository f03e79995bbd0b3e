# rolls-rehearsal-ignores-the-canary: a job passed its rehearsal, and failed half way

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** In nearly full cells, and with no fault, 8 of 143 rolls whose rehearsal had fitted ended with "fit nowhere". Under fake time 23 of 1,000 jobs did, and three of those were evacuations.

**Cause.** The rehearsal had no canaries. But the planner is also greedy, and its choices depend on which links are free, so no rehearsal can foresee them.

**Fix.** The rehearsal takes and loads canaries. And the job looks ahead: before each step it rehearses the rest, and if that no longer fits, it follows the last rehearsal that did ([course.h](../../src/core/fleet/planner/course.h)). It does so while it is its cell's only job, nothing is amiss, and hosts times guests are at most 10,000. A larger cell has only the better rehearsal.

**Cost.** A rehearsal for each step in such a cell. A job that follows its course has fewer moves at once.

**Test.** `rehearsal_ignores_the_canary`, and `FullCells.AJobWhoseRehearsalFitsCompletes`.
