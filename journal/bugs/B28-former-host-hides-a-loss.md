# B28: a former host's stolen key had a dead guest shown as running

**Partly fixed.** A stolen host key can have a dead guest shown as running, if it knows the guest's uid, claims it in its first report to a new leader, and the true host died before that leader heard it.

**How it showed.** A guest's former host claimed it in its first report to a new leader. When the true host then lost power, the guest was shown as running on the liar, and its loss was never reported.

**Cause.** The leader judged between the two claims, and gave the guest to the one that survived.

**Fix.** The rework of 0.3 judges no such dispute. The guest is shown as `conflict`, which is a critical concern, whatever happens to either host. It is reported lost as soon as an operator names the true host. So a disputed guest is never shown as running.

**What was tried.** What is left is a claim that nobody disputes. We looked at having the store's record dispute it. A claim to the recorded generation could be caught so, but the liar need only claim the next. That is just what an honest host says after the store has gone back unnoticed, as when all its members return with old disks, so refusing it would call a running guest lost. Only a signed grant from the earlier leader could tell the two apart, and that is outside [the threat model](../../docs/security.md#a-host-that-lies). This was argued, and not built.

**Test.** `former_host_hides_a_loss` passed 5 runs of 5, and also passes without this round's changes. It used to demand `lost` at once; it now demands `conflict`, a concern, and `lost` with its event after the settlement. `former_host_hides_a_loss unheard` shows what is left, and is expected to fail.

**Cost.** The loss of a disputed guest waits for an operator.
