# B37: a job's change was obeyed, and not shown

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After a job's first cell had finished, its bandwidth was doubled and it was given a window. Moves obeyed, and every answer showed the old limits.

**Cause.** A part that has ended takes no changes, and the joined job showed the first part's request.

**Fix.** The job shows the request of a part that is still at work, or else of the one that ended last. A job that has yet to reach all of its cells can't be changed, since the rest would get the first request.

**Test.** `job_change_is_not_shown` failed before the fix. Each case then passed 5 runs of 5, on a loaded machine. `JoinJob.ShowsTheLimitsOfThePartThatWorkedLongest` is the unit test.

**Cost.** None.

**Review.** A second reader tried to break it by reading, and found nothing.
