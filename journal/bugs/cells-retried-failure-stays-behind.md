# cells-retried-failure-stays-behind: a retried host's failure was forgotten when it changed its cell

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** A host failed in its soak, and was retried. The roll was cancelled before the host was patched again, and the host was given to another cell. There it was in service, and the next roll counted it as patched (P68, P72, P118).

**Cause.** [A failure followed its host](cells-failed-patch-stays-behind.md) only with a cordon, and a retry lifts the cordon.

**Fix.** It follows without one too.

**Test.** `retried_failure_stays_in_the_old_cell` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A developer who did not write the fix tried to break it, only by reading. One lead is left, which has not been run. If the host goes back to a cell in which it had failed before and been uncordoned, that cell's record still has the phase `FAILED`. The new failure then comes with no cordon, and may be read as lifted, so the host could take guests. The next roll would still patch it.
