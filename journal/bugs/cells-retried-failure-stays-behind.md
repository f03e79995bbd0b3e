# cells-retried-failure-stays-behind: a retried host's failure was forgotten when it changed its cell

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** A host failed in its soak, and was retried. The roll was cancelled before the host was patched again, and the host was given to another cell. There it was in service, and the next roll counted it as patched (P68, P72, P118).

**Cause.** [A failure followed its host](cells-failed-patch-stays-behind.md) only with a cordon, and a retry lifts the cordon.

**Fix.** It follows without one too.

**Test.** `retried_failure_stays_in_the_old_cell` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.
