# status-image-confirms-an-old-loss: after a restore, a running guest was shown as lost because a host had its frozen image

**Fixed.**

**Found by.** [The model of the leader's verdicts](../../tests/spec/verdicts.pml), once it had the present rules for deletions.

**How it showed.** A backup had a guest as lost, after a false declaration of death. The loss was retracted, and the backup was restored during the guest's next move, while the destination was silent. The guest ran there, and was shown as `lost`. In the model, where it had moved twice, its deletion was also called done while it ran.

**Cause.** Any image of the guest made the leader take the backup's record for its own.

**Fix.** A loss that only a backup tells of stays presumed until the resync, or until this leader has seen the guest run or die.

**Test.** `image_confirms_a_retracted_loss`, and the model's mutant "any image confirms a loss that only a backup tells of". The deletion was shown only in the model.

**Cost.** After a restore, a guest that is truly lost and has left an image is `presumed_lost` until the resync, and its deletion is not called done before then. That already held for one with no image.

**Review.** A tester restarted the controller after the restore, while the destination was still silent, and then asked for a deletion, in one run. The guest stayed `presumed_lost`, and the deletion was refused because it was moving. Once the cut had healed it ran on the destination alone.
