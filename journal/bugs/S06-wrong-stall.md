# S6: the reported stall was wrong

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A freeze of 3.2 s was reported as 74 ms, and a move of 40 s was given 53 s of stall. A check from outside found it at `1594943`.

**Cause.** The figure left out the blackout, and counted each fault message as a vCPU.

**Fix.** [The hypervisor keeps the figure](../reported-stall.md), for each vCPU, and carries the stop across the handover. It came with the rework of 0.3.

**Test.** `test_the_reported_stall_must_be_near_the_true_one` in [report_test.py](../../tests/lab/check/report_test.py).
A second reader ran it on 0.3, where it passed, and not on the old code. That tests the check which each lab run without a crash makes of the figure, and `StallLog`'s unit tests cover the blackout. The trial on slow storage was not repeated.

**Cost.** A real VM's threads are sampled every millisecond while it is split.

**Review.** On real processes, a tester held up model guests of one and four vCPUs for 3 s, at the handover and by a cut just after it, and one by killing the destination's agent. The reported stall was 3.2 to 3.6 s, and always less than the move's length. No real VM was tried.
