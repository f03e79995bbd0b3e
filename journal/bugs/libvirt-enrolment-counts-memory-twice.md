# libvirt-enrolment-counts-memory-twice: `ferry enrol` found no room for domains on their own host

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**Cause.** Until the host's next census, a domain that had just been enrolled counted both as unknown and as a guest, at the leader and at the agent.

**Fix.** Both count only what a guest adds to the census, by `pages_beyond()`.

**Test.** `enrolment_counts_memory_twice`, `ADomainThatIsBeingEnrolledCountsOnce` and `DomainsThatAreEnrolledTogetherCountOnce`.
