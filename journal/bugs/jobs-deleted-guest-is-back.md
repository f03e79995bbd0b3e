# jobs-deleted-guest-is-back: a job says only "1 guest lost" after a guest that was deleted as lost has come back

**Open.** It was found in the last minutes of the round, and no fix was tried.

**Found by.** A tester who attacked [an earlier fix](jobs-lost-guest-is-back.md).

**How it showed.** A silent host was evacuated and declared dead, and the job failed with "1 guest lost". The guest was deleted. The host woke, and the guest was shown as running, but the job's reason did not say that it had been found again.

**Cause.** Only the guest's record ties it to the jobs that count it as lost, and the deletion removes that record.

**What might mend it.** A job's record could keep the ids of its lost guests that were deleted, and the leader look there when it takes in a guest that it has no record of.

**Test.** `job_mourns_a_deleted_guest_that_is_back`, which is expected to fail.

**Cost.** None.
