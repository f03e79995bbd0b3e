# returned-guest-gets-a-new-key: a guest that had come back from a false loss was shown in a false conflict

**Fixed.**

**Found by.** Its developer, with fresh seeds of the simulator.

**How it showed.** In seeds 3900050391, 3900094960 and 3900129074. A live host was declared dead, and its guest deleted as lost. The host returned, the guest was listed again, and it moved. Then the store went back to before the deletion, and the guest was in `conflict`, though no host had lied.

**Cause.** A move's id proves that a leader chose it, by a key in the guest's record. The deletion dropped the key, and the next move made another, which the old record did not know. A restore from a backup forgets all keys, so this needs a store whose disks all come back old.

**Fix.** The record of a deletion keeps the key, and a guest that comes back uses it again.

**Test.** `Lies.NorIsOneOfAGuestThatCameBackAfterItWasDeletedAsLost`. It fails without the fix, and so do the seeds.

**Cost.** The record of a deletion has a new field, `grant_key`. Only the latest 5,000 deletions are kept, so a guest that comes back later still gets a new key.

**Review.** A tester read it, and found no gap.
