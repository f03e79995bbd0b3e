# R11: a cancelled job kept a split guest throttled

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The guest stayed split at 2 Mbit/s, and no command helped. A check from outside found it at `1594943`.

**Cause.** A job that was being cancelled could not be changed.

**Fix.** `job change` applies to its moves in flight. It came with the rework of 0.3.

**Test.** `test_a_cancelled_jobs_split_guest_can_be_sped_up` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.

**Review.** On real processes, a tester cancelled a job with a throttled split guest in each of two cells, and raised its bandwidth between two elections, while one destination's agent was down. Both moves ended within a second of that agent's return, and both guests were right.
