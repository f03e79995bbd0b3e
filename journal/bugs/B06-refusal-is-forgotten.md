# B6: an agent's restart erased its refusal, and a guest that had never started was lost

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A path was cut just after the commit, and the destination's empty process died. Its agent refused the guest, and was restarted before the source had heard. The guest was reported lost, though its source had every page and had sent none.

**Cause.** When a guest's process died, the agent removed its control block, so that the refusal was left only in the agent's memory.

**Fix.** If the source may have committed, the control block stays until the source has heard the refusal. A new agent that finds such a block without a process refuses too, even if the last one had not. The start is recorded before the guest is run, so the block proves that it never ran. After a loss of power there is no block, and the source still does not resume the guest (promise 1).

**Test.** `guest_that_never_started_is_lost`, and its variant `down`, in which the process dies while no agent is up. Before the fix both lost the guest in post-copy; after it each passed 5 runs in each mode. `power` checks that the source does not resume. There is a unit test in `host_migrations_test.cc`.

**Cost.** Such a guest keeps its room on the destination until the source has heard. If the source is declared dead it becomes an orphan, like any refused guest, and killing its process no longer ends it.

**Review.** A second reader went through the dead process before and after a restart, and its deletion, and found nothing.
