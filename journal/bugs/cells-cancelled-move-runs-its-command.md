# cells-cancelled-move-runs-its-command: a before-move command began after its job was cancelled

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** The job had more moves than the 32 commands that run at once.

**Cause.** Nothing looked at a queued run again.

**Fix.** A run is dropped if its move has ended when its turn comes.

**Test.** `cancelled_job_still_runs_before_move_commands` in tests/bugs.

**Cost.** None.
