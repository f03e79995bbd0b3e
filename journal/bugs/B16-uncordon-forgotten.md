# B16: a confirmed uncordon, or "patched", was undone by an election

**Partly fixed.** If every disk of the store goes back to a moment at which a host that an operator had called "patched" was under its health check, that host is reopened, even if it has since been called safe to reboot. A reboot then kills any guest that it took. And if a host that was called safe reboots, and the leader changes, before it has heard of an uncordon or of "patched", it stays closed and the command must be given again.

**How it showed.** The host was away for a moment, and the leader changed. The host stayed out of service, or its roll waited until the deadline.

**Cause.** Both were only in the leader's memory, since an old record of either could open a host that has been called safe since.

**Fix.** The host's record keeps each until it has taken effect (`jobs/pending.cc`). The next leader takes it over unless the store was recovered or restored. But every member of the store may return with an old disk, which goes unnoticed. So a host that was called safe must also show that it has had no later order to stay closed; its agent now remembers the latest such order, for one boot. A job's reopening, as by a cancel, is kept too, but never opens a host that may have been called safe.

The other requests were then gone through. Cordons, labels, retries, skips, declarations of death, and a job's submission, pause, resume, cancel and change were already stored before their answer. Three are stored or answered, but are not carried over by a new leader, and each says so: a creation that had not reached its host is shown as `failed`, a verification has to be asked for again, and a settled conflict is shown again if the losing host still claims the guest.

**Test.** Both cases of `uncordon_is_forgotten` failed before the fix. The unit tests are `Confirmed.AnUncordon…` and `Confirmed.PatchedOutlastsItsLeader`.

**What was tried.** The first fix also believed the record for a later boot. The simulator's seed 14852 then opened a host in mid-patch from an old store, which is worse than asking again. The whole cure is to keep the latest closing order on the host's disk, beside the mark that it stays closed; there was no time for that. `uncordon_is_forgotten rebooting` is expected to fail. An event says when an uncordon is dropped.

**Cost.** One more write when a host has reopened, two more fields in its record, and two in a host's report. The agent of a closed host saves its state at each order that keeps it closed.

**Review.** A second reader found that the first fix let an old store reopen a safe host, if the uncordon had been given while that host was off. The rule above mends that, for "patched" too: `old_store_reopens_a_safe_host`.

A third reader then found that the fix has brought a new bug. During the health check a stored "patched" ignores every closing order of its term (`pending.cc`, `is_checked`),
so an old store can reopen a host that was evacuated later in that term. `old_patched_reopens_a_safe_host` shows it in 5 runs of 5, and is expected to fail; its control passes.
It was found too late to fix and test. Dropping that exception should cure it, at the cost of asking for "patched" again after an election.
By reading only: a change of cell or a lost state file makes an agent forget its latest closing order, so an old uncordon for that boot would be believed.
