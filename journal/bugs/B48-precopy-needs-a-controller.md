# B48: a source that restarted in pre-copy needed a controller to finish

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** With no controller up, a source's agent restarted during a pre-copy. The guest ran on and passes went on, but it was never handed over.

**Cause.** The leader's permission to hand over was not in the source's record, so a new agent had to assume that it had been withdrawn.

**Fix.** The record says whether the latest order allowed the handover, and a move that has begun goes on under that order.

**Test.** `precopy_needs_a_controller_to_resume` saw no handover in 20 s before the fix, and passed 5 runs after it. `test_precopy.py` has the same scene, and one in which a handover that was held stays held ([replaced-checks.md](../replaced-checks.md)).

**Cost.** If the leader decides to hold a handover while the source's agent is down, the new agent may hand over before it hears so, as a source that is cut off from its leader always could. The control block has one more field.

**Review.** A second reader read the fix and the changed test, and found nothing.
