# jobs-abort-between-two-tries-stops-nothing: an abort succeeded, and its job then moved the guest

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** The move had just failed by itself when the operator aborted it.

**Cause.** Only the abort of a move in flight cancelled its `migrate` job.

**Fix.** Any abort does. It gets 409 if the job's next try has handed over.

**Tests.** `abort_between_two_tries_stops_nothing`.
