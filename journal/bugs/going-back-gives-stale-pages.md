# going-back-gives-stale-pages: a downgrade in a first move's handover corrupted the VM

**Fixed.** Found by a review of the first move, by a model. It was argued first, and reproduced later.

**How it showed.** An enrolled VM was committed in hybrid mode, and its destination had yet to get the list of good copies. Its source's agent was replaced by that of 0.4, and its `ferry-qemu` died between the two. The move completed, and the two images differed.

**Cause.** The dirty bits die with those two processes, but the RAM and the control block's set of copied pages do not. The agent of 0.4 makes a blank page log, and so took every copy for good.

**Fix.** For foreign RAM that set is now kept where 0.4 does not look: in the place of the set of provisional pages, which a guest that never arrived by a move does not use.
The old agent finds no copies, and sends every page. It makes that very state itself when a model's process has died, so it is no new case for the protocol.

| not taken | why |
| --- | --- |
| take the dirty pages out of the set at the commit | A provisional fetch on the same channel may be served after the commit. It takes a page outside the set for one of which the destination has no copy, and clears its bit. A new agent has a new channel, on which the destination asks only for pages that it lacks. |
| give the control block a format that 0.4 refuses | Every downgrade in a split would lose the VM, even with a living `ferry-qemu`. |
| have the package refuse to go back during such a move | A move could begin between that check and the agent's restart. |

**Cost.** After a downgrade in that moment, the whole RAM is sent again even if `ferry-qemu` lives.

**Test.** `test_it_arrives_byte_for_byte[gone_back]` in `test_first_moves.py`. It fails without the fix.
