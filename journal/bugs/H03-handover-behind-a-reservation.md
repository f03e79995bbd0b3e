# H3: a stopped guest waited for another's reservation

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After its destination's agent restarted, a small guest stayed frozen for up to 8 s behind 2 GiB. A check from outside found it at `1594943`.

**Cause.** The new agent reserved the image again, though it was whole.

**Fix.** An image that has its memory is not reserved again. It came with the rework of 0.3.

**Test.** `test_a_stopped_guest_does_not_wait_for_anothers_reservation` in [test_images.py](../../tests/integration/test_images.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.

**Review.** On real processes, a tester held three guests at their handover, sparse and dense and in both modes, and killed the destination's agent twice while it reserved 4 GiB. All three started within 0.1 s of being able to.
