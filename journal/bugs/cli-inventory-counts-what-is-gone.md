# cli-inventory-counts-what-is-gone: the inventory had guests that had shut down and hosts that were dead

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `ferry plan` of a fresh inventory said that a roll did not fit, because of a VM that had shut down and freed its memory. It also said that one fitted whose only spare host was dead. A dry run said the opposite each time.

**Cause.** `ferry inventory` left out only lost and failed guests.

**Fix.** It also leaves out guests that have shut down or are being deleted, and dead hosts with their guests.

**Test.** `inventory_counts_what_is_gone`, with and without `dead`, failed in the tester's 2 runs of 2 without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** On real processes, in one run, a tester froze a host and declared it dead. It left the inventory with its guest, and both were listed again when it woke. The inventory does not say that a host is silent or quarantined, so in those two states the plan passed while a dry run found no place for that host's guest.
