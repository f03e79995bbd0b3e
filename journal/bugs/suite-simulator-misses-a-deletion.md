# suite-simulator-misses-a-deletion: the simulator's checker blamed Ferry for carrying out a deletion

**Fixed.**

**Found by.** Its developer, with fresh seeds of the simulator.

**How it showed.** About one seed in 40,000 failed, in three ways: an image was "destroyed while it is needed" (3900514334), a lost guest was "unheard of" (3900518240, 3900538717, 3900556690), or a loss was acknowledged and not listed (3900079936). In each, the operator had deleted that guest, and the leader had accepted that.

**Cause.** The checker took a deletion for accepted only if the guest was then unlisted or `deleting`. A guest that no answering host has is shown as `presumed_lost` while another host is silent, even if its deletion is on record. Ferry was right.

**Fix.** If the guest is `presumed_lost` when the operator asks, the deletion counts from the moment at which that same leader stores it. See [the replaced checks](../replaced-checks.md).

**Test.** Those seeds failed before the change, and passed just after it. Later changes to the leader give them other traces.

**Cost.** None.

**Review.** A tester read it, and found no gap: it excuses only a guest whose deletion was both asked for and stored.
