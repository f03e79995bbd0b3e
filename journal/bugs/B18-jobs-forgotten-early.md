# B18: jobs were forgotten too early, so one key acted twice

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** With 200 unfinished jobs in a cell, every other job was forgotten as it ended, and `ferry migrate --key once` moved its guest twice. A cell also forgot its finished part of a job that still ran elsewhere, and a repeat of the request did that part again.

**Cause.** The bound of 200 counted unfinished jobs too, and each cell went by its own part alone. A missing part was taken for one that had never arrived.

**Fix.** Only jobs that have ended count, and none is forgotten within 15 minutes of its end. A part of a job of several cells counts as ended only once its leader has been shown that all parts have; it records that. A repeat that finds such a part, and others missing, is refused.

**Test.** `job_is_forgotten_as_it_ends` and `running_job_forgets_its_finished_cells` both failed before the fix. The second now uses an evacuation, since a roll's parts end together. Each case then passed 5 runs of 5, on a loaded machine. `Jobs.OneIsForgottenOnlyOnceAllOfItHasEndedAndCouldBeRead` covers what happens after the 15 minutes.

**Cost.** The store holds every job of the last 15 minutes, however many. A job that never reached all of its cells is kept for good, unless it is cancelled. Each controller lists its cells' jobs every 10 s. A job's record has one more field.

**Review.** A second reader noted, by reading, that each new leader counts the 15 minutes again. While elections come more often than that, no job is forgotten. That was left, as it loses nothing.
