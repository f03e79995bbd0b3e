# jobs-rescued-host-is-left-out: a roll completed without a host that an urgent evacuation had taken

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A host failed its patch, and was evacuated urgently. The roll ended as `completed`, with no reason (P72, P104).

**Cause.** The roll's ending was judged only by the hosts that it still had.

**Fix.** Its reason names every host that was taken from it. It fails if such a host had failed, and had been neither retried nor skipped. Any other counts as skipped, as before.

**Test.** `roll_completes_without_a_rescued_host` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** A job's record has a new field.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held.
