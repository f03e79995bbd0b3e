# R2: a pause of the store made a failed patch pass

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** etcd paused for 5 s, the patch command then exited with 1, and the canary passed. A check from outside found it at `1594943`.

**Cause.** The leader's term ended, and the next took a result that it had not seen for a success.

**Fix.** As for [R1](R01-upgrade-in-mid-patch.md): an unseen run is repeated. It came with the rework of 0.3.

**Test.** `test_a_patch_that_fails_after_a_hiccup_of_the_store_has_failed` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** As for R1.

**Review.** On real processes, a tester froze the whole store for 6 s, during which a patch command exited with 1. The roll halted, and that host got no guest before it was retried.
