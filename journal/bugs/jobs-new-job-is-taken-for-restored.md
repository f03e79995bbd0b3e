# jobs-new-job-is-taken-for-restored: a job that is accepted just after a restore is paused as if it came from the backup

**Open.** Found by an independent check of clients' records, by a model (P15).

**How it shows.** A restore takes less than a leader's lease of 1.5 s, and the leader's cell had no write since the backup. A job that comes before the next heartbeat gets 201, and is then paused with a false reason. It runs once it is resumed.

**Cause.** The leader's fence holds in the restored store, so it commits there, and stamps the job with the old store's id.

**Considered, and not built.** A transaction can't compare the store's id, and its answer has the id too late. The lineage key is written only once the new store serves. To write nothing between a failed heartbeat and the next good one would slow every cell at each of the store's elections. `recover` would have to erase the fences before it serves.

**Test.** `job_after_a_quick_restore_is_paused` is expected to fail. It needs a quick restore, so it often passes.
