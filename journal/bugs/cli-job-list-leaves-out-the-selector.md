# cli-job-list-leaves-out-the-selector: an evacuation of one rack was listed as "evacuate all"

**Fixed.** Found by an independent check of the dashboard, by a model.

**How it showed.** `ferry job list`, `job show` and `status` left the job's selector out.

**Cause.** `job_target` did not read it.

**Fix.** It is named, as the dashboard names it.

**Test.** `job_list_leaves_out_the_selector` in tests/bugs.

**Cost.** None.
