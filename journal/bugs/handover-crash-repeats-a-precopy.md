# crash-repeats-a-precopy: a crash of a source's agent sent again all that had been sent

**Fixed.** Found by the suite, when digests came in. Its check and P146 were then given an exception, which is gone.

**How it showed.** A pre-copy whose source's agent crashed before the last sweep copied every page a second time.

**Cause.** The digests and their key were in the agent's heap, and a page with no digest is dirty.

**Fix.** They are in a nameless file, which the agent's keeper holds for the next agent. The file records the last epoch that it has seen, and is dropped if another agent has served the move since.
A named file would have taken room on a tmpfs that is promised to guests.

**Tests.** `test_a_fault_in_the_precopy_stalls_nobody_and_repeats_nothing[source crash]`, with its first limit. The simulator's digests now outlast its agents too, a tenth of which use none.

**Cost.** The digests' memory is shared memory, and a hybrid move's source has two more descriptors.
