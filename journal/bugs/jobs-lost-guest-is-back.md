# jobs-lost-guest-is-back: a job said only "1 guest lost" after that guest had come back

**Fixed.**

**Found by.** A tester, in passing.

**How it showed.** A silent host was evacuated and declared dead, and the job failed with "1 guest lost". The host woke, and its guest was shown as running. The job went on saying the same.

**Cause.** A job that has ended keeps the state and the figures that it ended with, and nothing told that a loss had been retracted.

**Fix.** Its `reason` then adds "a guest that it counts as lost has since been found again". Its state is final, and its figures still say what was known at its end.

**Test.** `job_mourns_a_guest_that_is_back` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** An ended job's `reason` can change, once.

**Review.** A tester ran four scenes on real processes, once each, with a restart of the controller at the end. The sentence appeared when the guest came back while the controller was down. It rightly did not appear when the host had really lost power, even after the guest was deleted and its name used again.
**[One gap remains](jobs-deleted-guest-is-back.md).** If the guest is deleted while it is lost, and then comes back with its host, it is shown as running and the job still says only "1 guest lost". The deletion removes the record that ties it to the job. Several cells were not tried.
