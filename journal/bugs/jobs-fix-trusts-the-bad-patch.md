# jobs-fix-trusts-the-bad-patch: the roll of a fix makes hosts with the bad patch ordinary destinations

**Fixed.**

**Found by.** A tester of rolls.

**How it showed.** A roll with no `--patch-level` halted, and was cancelled. Once a second roll covered its patched host, an evacuation sent a guest there, though an unpatched host had room (P85). Rolls that name a level are not affected.

**Cause.** Without a level, `is_last_resort` goes by the `trial` and the `job` of the host's record, and joining the next job overwrites both.

**Fix.** When such a host joins its next job, its record keeps the id of that roll. The host is a last resort until it goes down for another patch, or that roll is forgotten.

**Test.** `roll_of_the_fix_trusts_the_bad_patch` failed in 4 runs of 4 without the fix, and passed 5 runs of 5 with it.

**Cost.** A host's record has a new field, `uncleared_by`.

**Review.** A tester cancelled the roll of the fix, booked a third roll and restarted the controller, on real processes. The host stayed a last resort. The fix missed a host that an urgent evacuation took before the bad roll was cancelled, which is [now fixed](jobs-rescue-clears-the-bad-patch.md). Whether the mark goes with the next patch was only read.
