# jobs-lifted-failure: a failure that an operator had lifted closed its host again

**Fixed.**

**Found by.** A tester of rolls.

**How it showed.** A host failed its patch, and was uncordoned while its roll lasted. A later evacuation of it was cancelled, and it stayed closed for that old failure (P47, P56).

**Cause.** Such a host's record keeps the failure for its roll's account. Only its phase said that the failure was lifted, and the next job replaced the phase.

**Fix.** The failure is dropped when the host joins its next job, as it is by an uncordon after the roll's end.

**Test.** `lifted_failure_closes_a_host_again` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester left a failed host without an uncordon, put it in an evacuation and then in a roll, cancelled each, and restarted the controller after each, in one run. The host stayed closed, and its reason still named the failed patch.
