# old-settlement-loses-a-moved-guest: after a restore, a running guest was shown as lost for good

**Fixed.**

**Found by.** Its developer, with fresh seeds of the simulator.

**How it showed.** In seed 3900569021. An operator settled a conflict against a host. A backup was made while the guest was moving elsewhere. Later the guest really moved to the host that had lost the dispute, and the store went back to the backup. The guest was announced as `lost`, with that old move, while it ran.

**Cause.** A settlement that comes from the store is doubted again if the guest is not in its place. But any move in the store passed for a reason why it was not there, even once both ends had said that they had nothing.

**Fix.** A move is such a reason only while one of its ends is unheard, or has an image that can still run. Otherwise the guest is in `conflict`, as it already was when the backup had no move, and the operator says where it is.

**Test.** `Lies.NorOneThatWasMovingWhenTheBackupWasMade`, with either end heard last. It fails without the fix, and so does the seed.

**Cost.** If such a guest really died while no leader was watching, and the loser still claims it, it is in `conflict` until the operator settles that again.

**Review.** A tester read it, and found no gap.
