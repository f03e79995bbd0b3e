# passes-writers-share-an-uplink: busy guests were all split, though each could have gone whole alone

**Fixed.**

**How it showed.** Four guests wrote at 0.45 of their links' rate, behind an uplink that had fallen to the rate of one link. Each lost 5 to 5.7 s. One at a time they lost 0.014 s, in a job that was no longer.

**Cause.** The planner added moves until an uplink's claimed rate was 90% used, and knew no guest's rate of writing.

**Fix.** [The leader gives turns](../turns-for-writers.md).

**Test.** `writers_share_a_narrow_uplink`, `precedence_test.cc` and `busy_guests_test.cc`.
