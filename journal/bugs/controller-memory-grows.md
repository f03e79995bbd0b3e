# controller-memory-grows: a controller's memory was still growing after half an hour of chaos

**Fixed.** The run of chaos has not been repeated. In [37 minutes of elections and jobs](../control-plane-scale.md#the-first-try-at-an-hour), each cell ran about 730 jobs, and ended with records for under 320, so jobs were forgotten.
Memory still rose by 10 MiB over the last 900 jobs. The audit trail had yet to fill, but explains only about a fifth of that, so a small leak is not ruled out. [A whole hour](../../docs/scale.md#memory-under-elections-and-jobs) on a smaller fleet then grew by 5 MiB over its last 2,300 jobs.

**Found by.** [A run of chaos](../../tests/lab/chaos/README.md#runs) at `312b362`, with seed 42101.

**How it showed.** Every promise held, but the controller that is never killed had a median of 64, 76, 90 and 98 MiB in the four quarters. The limit for the last was 96.
In the run with real VMs it had 51, 70, 76 and 84 MiB, which is within the limit but no flatter. Its descriptors did not grow. A restart of a controller harms no guest.

**Cause.** An ended job is kept for 15 minutes, and each election restarted them. One cell had 21 terms in that half hour, so it forgot nothing, and a job costs about 10 KB.
Of 261 ended jobs, 200 were kept with no restart, and all after one. `MALLOC_ARENA_MAX=2` gave the same slope, so our guess about the allocator was wrong.

**Fix.** Jobs age by [a clock that each leader takes over](../age-of-an-ended-job.md).

**Test.** `JobsThatHaveEnded` in `ended_jobs_test.cc`, under fake time.

**Cost.** One write every 5 s, while a cell has more than 200 ended jobs.

**Checked.** By reading only: the stored clock never runs ahead, and a job that 0.3 ended gets its full time.
