# jobs-lost-guest-is-back: a job said only "1 guest lost" after that guest had come back

**Fixed.**

**Found by.** A tester, in passing.

**How it showed.** A silent host was evacuated and declared dead, and the job failed with "1 guest lost". The host woke, and its guest was shown as running. The job went on saying the same.

**Cause.** A job that has ended keeps the state and the figures that it ended with, and nothing told that a loss had been retracted.

**Fix.** Its `reason` then adds "a guest that it counts as lost has since been found again". Its state is final, and its figures still say what was known at its end.

**Test.** `job_mourns_a_guest_that_is_back` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** An ended job's `reason` can change, once.
