# S4: a job did not show its losses

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** `ferry jobs` showed LOST 0 with 54 lost, and a job that had lost its only guest was `completed`. A halt also said that guests were lost while all of them ran. A check from outside found it at `1594943`.

**Cause.** A job's counts were raised by its moves, and never looked at again.

**Fix.** A job counts the guests that die or hang after their move, and then ends as `failed`. A halt names each failed host with its own reason. It came with the rework of 0.3.

**Test.** `test_a_job_that_loses_its_only_guest_fails` in [test_status.py](../../tests/integration/test_status.py) and `test_a_job_counts_a_guest_that_dies_after_its_move` in [test_status.py](../../tests/integration/test_status.py).
A second reader ran them on 0.3, where they passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** A job waits up to 30 s for its sick guests. The change brought in [another bug](jobs-moved-count.md).

**Review.** On real processes, a tester killed a moved guest while the controller was down, then deleted it, and killed the controller before and after the job's end. The job failed, and still showed one guest lost.
