# jobs-moved-count: a job's count of moved guests went back

**Partly fixed.** A running job's count of moved guests still falls by one when such a guest is lost, and is counted as lost instead, or when the job must move it again.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it in each of its first three runs (P18). An evacuation said that it had moved 1 guest of 4.
That guest was deleted, and the evacuation then said 0 of 3.

**Cause.** Since 0.3 a job's view counts the living guests that name it as their mover, in place of a counter.

**Fix.** A guest that shuts down or is being deleted stays counted, and once it is gone the job's record takes over its count. What is left is by design: each guest is in exactly one of the job's counts, so that [a loss is not hidden](S04-job-hides-its-losses.md) among the moved.

**Test.** `job_forgets_a_guest_that_it_moved` failed in both modes before the fix. Each case then passed 5 runs of 5, on a loaded machine. With `lost` it shows what is left, and is expected to fail; `Jobs.AGuestThatDiesAfterItsMoveIsLostAndNotMovedEvenForTheNextLeader` demands that very fall, so the two promises conflict.

**Cost.** None.
