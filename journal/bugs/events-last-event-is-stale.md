# events-last-event-is-stale: a running guest's last event said that it was deleted, and a cancelled job's that it was cancelling

**Fixed.** Found by an independent check of the API's events, by a model.

**How it showed.** A guest returned after it had been presumed lost, or deleted as lost, and no event said so (P30, P48). About one in twenty cancelled jobs of two cells was announced as `cancelling` after `cancelled` (P54).

**Cause.** A guest was announced only when its verdict changed. Each controller stores its own events, so one cell's word of a job's end could overtake another's earlier word.

**Fix.** Both returns are announced. A cell's word that a job runs, is paused, has halted or is being cancelled is left out if the job's end is already stored.

**What it does not cover.** A presumed loss that ends before a new leader has presumed it again gets no event.

**Test.** `guest_returns_from_deletion_unannounced` in two forms, `job_is_announced_as_cancelling_after_its_end`, which tries 40 jobs, and `EventLogs.ACellsStepOfAJobDoesNotFollowItsEnd`.

**Cost.** One event for each guest that returns.
