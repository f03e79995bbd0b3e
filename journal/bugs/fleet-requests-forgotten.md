# fleet-requests-forgotten: a verification, its result, and the settlement of a conflict were undone by an election

**Fixed.**

**Found by.** A developer who went through every request that changes something.

**How it showed.** Each request that changes something was gone through, after [B16](B16-uncordon-forgotten.md). Cordons, labels, retries, skips, deletions, aborts, declarations of death, and a job's submission, pause, resume, cancel and change were stored before their answer. A verification was not, and nor was its result, even `corrupt`. After a settlement, the next leader believed the losing host again: it showed the guest there until the true host was heard, and then the same conflict.

**Cause.** They were only in the leader's memory.

**Fix.** The guest's record has its latest verification, the claims that were settled against, and whether an operator has confirmed its host. The store may be old, so neither is trusted far. A host repeats a verification whose result was acknowledged and then forgotten. A settlement holds only against the same generation on the same host, and if the guest is no longer where the record says, the conflict is shown again instead of a loss.

A creation is still not carried over. If its order had not reached the host, the guest is shown as `failed`, as the API says that it may be. No leader can do better and keep the promise that nothing is started from a stored record: a creation that is still wanted looks the same, in the store and on its host, as one that was deleted before the store went back. To start that one could put a second VM on a disk that has since been given to another.

**Test.** `verification_is_forgotten`, `Confirmed.AVerificationAndItsResult…` and `Lies.ASettlementOutlastsItsLeader…` fail without the fix. `Lies.AnOldSettlementLosesNoGuest…` and `HostGuests.AVerificationWhoseResult…` guard it against an old store.

**Cost.** Four more fields in a guest's record, and two writes for each verification.

**Review.** A tester tried to break it on real processes: a verification outlasted a cut, an election, a move and a restore. Settlements were only read.
