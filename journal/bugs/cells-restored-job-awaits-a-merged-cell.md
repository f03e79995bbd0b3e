# cells-restored-job-awaits-a-merged-cell: a restored roll was held for ever, since one of its cells had been merged away

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A backup was made during a roll of two cells. The roll completed, the cells were merged, and the backup was restored. The roll was resumed, was held "as another cell has not been heard", and advised to submit it again with the same key, which changed nothing.

**Cause.** A part waits for news of every other part, and nothing looked at whether their cells still exist.

**Fix.** A job with a part in a removed cell can't be resumed. The refusal names the cell, and says to cancel the job and submit a new one. The reason of a job that lacks a part says so too.
It is not cancelled by itself, since the cell may be missing only by a slip in the hosts file.

**Test.** `restored_job_awaits_a_merged_cell`, which failed before the fix.
