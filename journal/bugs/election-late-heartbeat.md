# election-late-heartbeat: a late heartbeat let two controllers answer as the leader of one cell

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** A controller restarted, led a cell, and was cut off from the store. The last heartbeat of its earlier run then reached the store. Another controller took the cell at once, while the first still answered for it. The test writes that heartbeat itself. No stale answer was seen, as the new leader waited for its hosts for longer than the old lease ran.

**Cause.** A heartbeat that said "stopped", or was of another run, was taken for proof that the leader's run had ended. It could be older than that run.

**Fix.** A heartbeat names the store's revision at its run's previous one. Other controllers wait out the lease unless that is at least the revision of the claim.

**Test.** `late_heartbeat_cuts_a_lease_short`, with and without `crash`, failed without the fix, and passed 5 runs of 5 with it.

**Cost.** A heartbeat has a new field, `follows`. If a leader crashes and is back within its lease, other controllers take its cells one heartbeat later, which is 0.2 s.

**Review.** A tester looked for a cell that now waits for ever. On real processes under load, leaders were stopped, killed, and killed 16 times in a row. The cell took commands again each time, and no answer was wrong. Late heartbeats were tried only by reading, and it held.
