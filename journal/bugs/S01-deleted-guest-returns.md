# S1: a deleted guest came back as lost

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Its old source had been cut off. Under the next leader the guest came back, and kept that host from being safe to reboot. A check from outside found it at `1594943`.

**Cause.** Deletions were not stored.

**Fix.** They are stored, and a new leader frees what is kept of a deleted guest. It came with the rework of 0.3.

**Test.** `test_a_new_leader_frees_the_image_that_a_deleted_guest_left_on_its_source` in [test_false_losses.py](../../tests/integration/test_false_losses.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** The store keeps a record of deletions.

**Review.** On real processes, a tester deleted guests whose old source was cut off, after a completed move and after a death in mid-move. The source's agent was killed, the controller lost power, and twice the name was given to a new guest. No deleted guest came back, no image was left, and the source could be evacuated.
