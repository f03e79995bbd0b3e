# B30: an evacuation completed while its host had a guest, or the only copy of its pages

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Another job was moving a guest to or from a host when its switch rebooted. After 30 s `ferry evacuate` of that host exited with 0.

**Cause.** A silent host was waited for only if it had a guest that was not moving, and only the job's own moves kept it open. More widely, a job that had to go on without a host was `completed` whatever was left on it.

**Fix.** An evacuation waits for a host that may run a guest or is an end of any move, and its `reason` says so. And `completed` now means that all was done. A job fails, naming what is left, if it is:
- an evacuation of a host that was never heard, or that keeps an image;
- a roll that left a host unpatched which nobody had skipped;
- a `migrate` whose guest was deleted or lost first, or went to another host than the one named.

**Test.** `evacuation_ends_with_a_guest_on_its_host`, with and without `source`, exited with 1 before the fix. Each case then passed 5 runs of 5, on a loaded machine. Five unit tests in `jobs_test.cc` cover the rest. Some older checks demanded `completed` in these cases, and [were replaced](../replaced-checks.md).

**Cost.** Such an evacuation lasts until the host is heard or declared dead. Scripts that took exit 0 for granted after a host's death now see 1.

**Review.** A second reader showed on running processes that a `migrate` job which had given way completed though its guest's new host did not match `--to-hosts` (`booked_move_completes_on_a_wrong_host`). By reading, they found that a host which only the store called dead counted as empty. Both are fixed; `AHostThatOnlyTheStoreCallsDeadIsNotTakenForEmpty` is the test of the second. A tester read it again, and found nothing.
