# jobs-moved-count: a job's count of moved guests went back

**Open.** While a job runs, a guest that it has moved drops out of its count of moved guests if that guest is deleted, or must be moved again.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it in each of its first three runs (P18). An evacuation said that it had moved 1 guest of 4.
That guest was deleted, and the evacuation then said 0 of 3.

**Cause.** Since 0.3 a job's view counts the living guests that name it as their mover, in place of a counter.

**What was tried.** Nothing yet.

**Test.** `job_forgets_a_guest_that_it_moved`, which fails in both modes.

**Cost.** None.
