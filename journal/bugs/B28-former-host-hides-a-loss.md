# B28: a former host's stolen key had a dead guest shown as running

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A guest's former host claimed it in its first report to a new leader. When the true host then lost power, the guest was shown as running on the liar, and its loss was never reported.

**Cause.** The leader judged between the two claims, and gave the guest to the one that survived.

**Fix.** The rework of 0.3 judges no such dispute. The guest is shown as `conflict`, which is a critical concern, whatever happens to either host. It is reported lost as soon as an operator names the true host. So a disputed guest is never shown as running.

That left a claim that nobody disputes, because the true host died before the new leader heard it. The store's record alone can't dispute it, since an honest host says just the same after the store has gone back unnoticed.
So a move's id is now also [a grant](../../src/core/fleet/model/grants.h): its last five digits are a keyed hash of the generation and the destination, and only the guest's record has the key. Each image already names the move that made it.
A host that has the guest with no grant for a later generation than the store's is in conflict with the host that the store names, dead or alive.

**What no fix can do.** If the store was lost or restored, nothing says where the guest last was, so a claim that nobody denies is still believed. That lasts until the guest's next move, as it does for a guest from before this version. [The threat model](../../docs/security.md#a-host-that-lies) says so.

**Test.** `former_host_hides_a_loss` demands `conflict`, a concern, and `lost` with its event after the settlement. Its form `unheard` failed before the grants, and now demands the same. Each passed 5 runs of 5.
`Lies.AFormerHostsGrantIsSpent` and `Lies.AMoveThatAnOldStoreHasForgottenIsNoConflict` are unit tests. The simulator, whose store goes back unnoticed, found no false conflict in 20,000 seeds.
The first draft looked for the grant only in the image, which the forecast's model hosts don't name, and `test_plan.py` caught that. The move itself now shows it too.

**Cost.** The loss of a disputed guest waits for an operator. A guest's record has a new field. A move's id keeps its length, and a liar's guess at one is right once in a million.

**Review.** A tester ran over 30 rounds of old disks, moves, crashes and cuts, and saw no false conflict. Liars were tried only by reading.
