# cells-merged-cell-forgets-a-jobs-key: a job's key starts a second job after its cell was merged

**Open.** Found by an independent check of clients' requests, by a model.

**How it shows.** A job ends, its cell is merged into another, and every controller that kept that cell restarts. The job gets 404, and a repeat with its key moves the guest again.

**Cause.** A cell that is in no file is kept for its hour only in memory.

**No fix has been tried.** Each heartbeat could say for how long it keeps each cell, and a controller could take that from its last one. That also keeps a merged cell after a restore, so every test of merged cells must be run with it.

**Test.** `merged_cell_forgets_a_jobs_key` is expected to fail.
