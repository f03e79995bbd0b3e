# jobs-moved-count: a job's count of moved guests went back

**Fixed.**

**Found by.** The check of the promises.

**How it showed.** [The check of the promises](../../tests/promises/README.md) saw it in each of its first three runs (P18). An evacuation said that it had moved 1 guest of 4.
That guest was deleted, and the evacuation then said 0 of 3.

**Cause.** Since 0.3 a job's view counts the living guests that name it as their mover, in place of a counter.

**Fix.** A guest that a job has moved stays counted, whatever becomes of it, and once it is gone the job's record takes over its count. One that is then lost, or must move again, is in that count too, so
[a loss is not hidden](S04-job-hides-its-losses.md). The total has each guest once.

**Test.** `job_forgets_a_guest_that_it_moved` failed before the fix, and so did its form `lost`. Each case then passed 5 runs of 5, on a loaded machine. `Jobs.AGuestThatMustMoveAgainStaysCountedAsMoved` and
`Jobs.AMovedGuestThatIsLostAndThenDeletedIsCountedOnce` cover the rest. Two tests that demanded the fall [were replaced](../replaced-checks.md).

**Cost.** A job's counts may add up to more than its total, so a job can show `3/3 guests, 1 LOST`. The metric `ferry_job_guests` still has each guest in one state. A job's record has a new field.

**Review.** On real processes, a tester rolled six hosts in two cells three times, while controllers were killed, restarted and frozen, and the store was frozen. In each roll a moved guest was deleted. The count was read up to ten times a second, and never fell.
