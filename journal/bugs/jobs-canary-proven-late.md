# jobs-canary-proven-late: a canary that soaked empty was proven by a guest of its last seconds

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A canary that soaked empty counted as proven if a guest was created on it just before the end. The roll then no longer said that it proves only that the patch boots (P70, P86).

**Cause.** `soak` started again for a guest that was moved to an empty host, but not for one that was created there.

**Fix.** The soak starts again whenever a host that soaks empty gets a guest.

**Test.** `canary_is_proven_by_a_last_minute_guest` failed in the tester's 3 runs of 3 without the fix, and passed 5 runs of 5 with it.

**Cost.** Such a soak takes longer. If short-lived guests keep coming to a canary that has no other, it starts again for each, and the roll waits.

**Review.** A tester tried to break the fix, only by reading, and it held, also for a guest that leaves in mid-soak and another that comes later, and across a change of leader.
