# B16: a confirmed uncordon, or "patched", was undone by an election

**Fixed.**

**How it showed.** The host was away for a moment, and the leader changed. The host stayed out of service, or its roll waited until the deadline.

**Cause.** Both were only in the leader's memory, since an old record of either could open a host that has been called safe since.

**Fix.** The host's record keeps each until it has taken effect (`jobs/pending.cc`). The next leader takes it over unless the store was restored, or the host has obeyed a later term than the record knows, or has had that very order and is closed again. A job's reopening, as by a cancel, is kept too, but never opens a host that may have been called safe.

The other requests were then gone through. Cordons, labels, retries, skips, declarations of death, and a job's submission, pause, resume, cancel and change were already stored before their answer. Three are stored or answered, but are not carried over by a new leader, and each says so: a creation that had not reached its host is shown as `failed`, a verification has to be asked for again, and a settled conflict is shown again if the losing host still claims the guest.

**Test.** Both cases of `uncordon_is_forgotten` failed before the fix. The unit tests are `Confirmed.AnUncordon…` and `Confirmed.PatchedOutlastsItsLeader`.

**Cost.** One more write when a host has reopened, and two more fields in its record. There is one new risk. Every store member may return with an old disk, which goes unnoticed, from the very moment in which such a request was pending. The host then shows the record to be old, unless its agent has restarted and has heard no leader since. In the other direction, a request is still forgotten if the store is recovered or restored, or if its leader dies in the moment between hearing the host again and acting.

**Review.** A second reader found that the first fix let an old store reopen a safe host, if the uncordon had been given while that host was off. A boot that the record doesn't know now shows the record to be old, for "patched" too: `old_store_reopens_a_safe_host`.
