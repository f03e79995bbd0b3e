# R7: a halted roll handed guests to the host that had failed

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Pre-copies that were under way handed over 9 s after their destination's cordon. A check from outside found it at `1594943`.

**Cause.** A destination was judged only when the move was planned.

**Fix.** The same test is made again before the handover, and a halt aborts the moves that are on their way to the patch. It came with the rework of 0.3.

**Test.** `test_guests_on_their_way_to_a_host_that_fails_are_not_handed_over` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** Those pre-copies are thrown away.

**Review.** On real processes, a tester killed a guest on the canary while the controller was down and two pre-copies were on their way there. The new leader halted the roll, and both were aborted.
