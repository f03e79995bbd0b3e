# rolls-dry-run-fits-a-job-that-cannot-finish: a dry run fitted a job that then moved nothing

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The guest was unresponsive, or its notice outlasted the window.

**Cause.** A rehearsal looked only at room, and an inventory lacked its guests' states.

**Fix.** A dry run lists such guests, and `ferry plan` names an unresponsive one. The job itself is not refused.

**Cost.** None.

**Test.** `dry_run_fits_a_job_that_cannot_finish`, and `DryRuns.OneListsAGuestThatHangsOrWhoseNoticeOutlastsTheWindow`.
