# B16: a confirmed uncordon, or "patched", was undone by an election

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The host was away for a moment, and the leader changed. The host stayed out of service, or its roll waited until the deadline.

**Cause.** Both were only in the leader's memory, since an old record of either could open a host that has been called safe since.

**Fix.** The host's record keeps each until it has taken effect (`jobs/pending.cc`). The next leader takes it over unless the store was recovered or restored. But every member of the store may return with an old disk, which goes unnoticed. So a host that was called safe must also show that it has had no later order to stay closed. Its agent keeps the latest such order on its disk, in the mark that it stays closed. One that has forgotten it, or has changed its cell, says so, and stays closed; an event then says that the uncordon was dropped. A closed host that an operator has called patched is given no order to stay closed during its health check, since it needs none, and any would void the "patched". A job's reopening, as by a cancel, is kept too, but never opens a host that may have been called safe.

The other requests were then gone through, in [a file of their own](fleet-requests-forgotten.md).

**Test.** `uncordon_is_forgotten` failed before the fix, alone and with `patched`, `rebooting` or both. So did `patched_outlasts_an_election_in_its_health_check`. `old_store_reopens_a_safe_host`, `old_patched_reopens_a_safe_host` and `old_store_reopens_a_forgetful_host` each failed on an earlier form of the fix. The unit tests are `Confirmed.AnUncordon…`, `Confirmed.AnOldUncordon…`, `Confirmed.PatchedOutlastsItsLeader` and `HostOrders.TheLatestThatKeptItClosed…`.

**Cost.** One more write when a host has reopened, two more fields in its record, and two in a host's report. The agent of a closed host syncs a small file at each order that keeps it closed, and waits up to 0.2 s for that. If the store and that host's disk both go back, nothing is left of the later order, and the old uncordon is obeyed.

**Review.** The first fix let an old store reopen a safe host, if the uncordon had been given while that host was off. A second reader found that, and so did the simulator's seed 14852. The second fix ignored every closing order of the same term during a health check, which a third reader showed could reopen a host that was evacuated later. That reader also saw that an agent which had lost its state was believed. The rule above mends all three. A tester tried to break it on real processes: an uncordon outlasted two elections with its host off or cut. A change of cell did lose it, which is [another bug](cells-orders-stay-behind.md).
