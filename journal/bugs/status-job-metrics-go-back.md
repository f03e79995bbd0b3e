# status-job-metrics-go-back: a running job's metrics fell when one cell's part of it ended

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** In a job over two cells, `ferry_job_guests` added up to no moved guest once the first cell had finished, though the API was right.

**Cause.** A leader showed only its active parts.

**Fix.** It also shows a part that has ended, for as long as the whole job is active. Such a part has no `ferry_job_state`.

**Test.** `job_metrics_forget_a_finished_cell` failed before the fix, and passed 5 runs of 5 after it.

**Cost.** A leader lists all the jobs that it keeps each second, and not only the active ones.

**Review.** A tester tried to break its latest fix by reading, and it held.
