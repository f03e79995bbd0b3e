# cells-merged-cell-forgets-a-jobs-key: a job's key started a second job after its cell was merged

**Fixed.** Found by an independent check of clients' requests, by a model.

**How it showed.** A job ended, its cell was merged into another, and every controller that kept that cell restarted. The job got 404, and a repeat with its key moved the guest again.

**Cause.** A cell that is in no file is kept for its hour only in memory, and only a cell's leader answered for its jobs.

**Fix.** If no cell has a job, the controller reads its record in the removed cells, which the store keeps. An ended job is shown, and is the answer to its key. The key of one that had not ended gets 409.

**Also considered.** Each heartbeat could say for how long it keeps each cell. That needs the controllers' dates to agree, and changes when a cell goes, on which the handover of its hosts depends.

**What it does not cover.** A removed cell's jobs and moves are in no list, as controller.md says.

**Test.** `merged_cell_forgets_a_jobs_key` failed before. It now asks for the job too.

**Cost.** One read of the store for each removed cell, for each new job that has a key. Those cells' keys stay taken for good.
