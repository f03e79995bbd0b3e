# B29: after a restore a loss was acknowledged and dropped, and a deleted guest was announced as lost

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A guest that was newer than the backup died while the store was down. Its host told the next leader, which acknowledged that and showed nothing: no guest, no event, no concern. And a guest that had been deleted after the backup came back as `lost`, with an event that pages.

**Cause.** The leader took an outcome for an unknown guest to be an old disk's, if the store knew its host. The outcome of a death at rest did not even describe the guest. And a guest that was merely missing got the same verdict as one that was seen to die.

**Fix.** An outcome that tells of a death or a loss puts its guest on record, and its move with the missing pages, unless the leader remembers deleting that guest. The acknowledgement waits for that record, as every order does. A death at rest now carries the guest's description.

Each guest's record names the store whose leader last had word of it. If only a restored backup names a guest, no host tells of its death, and none of its hosts has rebooted or died, it is shown as `presumed_lost` with that reason. It stays so until it is deleted, and holds up no job.

That left two wrong verdicts. A deleted guest whose host had since rebooted was called lost, and a guest whose death the lost store's leader had acknowledged stayed `presumed_lost`. Now each host keeps on its disk which of its last 256 guests it deleted and which died, and tells each new leader once. This is used only for a guest that a restored backup alone names. A remembered deletion makes it `presumed_lost` rather than erasing it, so a lying host can't hide it.

If the host is dead, or has lost or outrun that list, nothing can tell a deletion from a death, and a deleted guest was still called lost. So a reboot or a death is no longer evidence about a guest that only a backup names: without a host's word it is `presumed_lost`, and its reason names both ends.

**Test.** `deleted_guest_returns_from_a_backup rebooted` and `dead_guest_returns_from_a_backup` failed before the second fix, and the forms `dead` and `wiped` of the first before the third. Each then passed 5 runs of 5. `loss_is_dropped_after_a_restore`, its form `at_rest`, and `deleted_guest_returns_from_a_backup` each failed before the fix, and passed 6 runs of 6. Since B8 only a leader tells a destination that its source has rebooted, so the first no longer waits for that outcome, and its new form `both_halves` leaves an outcome as the guest's only trace. Each of those two passed 5 runs of 5. `Restored.*` are the unit tests. The simulator has a new check, *no hidden loss*; with the old rule put back it failed 5 of the first 107 seeds. The audit no longer excuses a deleted guest that is called lost for being missing, and it caught just that in a run of the old programs. It excuses a forgotten dead guest only if the word of its death may have been taken by the lost store's leader, or lost with its host's power.

**Cost.** After a restore, a guest that died with its host is only presumed lost, and no job counts it as lost. An agent writes one small file for each guest that ends. `Report` and `Orders` have new fields. An old disk can bring back, as lost, a guest that really died and whose deletion the store has forgotten. After a restore or the upgrade, every guest's record is written once more. `Outcome` has a new field, and the record of a guest has two.

**Review.** A second reader found three small things, by reading, and they are left. The same cautious verdict and reason are given after the upgrade from 0.2, or a recovery from a survivor, to a guest that is missing with no trace before any leader has seen it. The move of a guest that is so presumed lost is dropped with no event, and so gets no after-move command. And the audit accepts `presumed_lost` for a guest that died with no trace after the backup.

**A failure in the suite.** `loss_is_dropped_after_a_restore` once could not set its scene, and waited in vain for the destination's outcome. Since [the fix of B8](B08-second-machine-destroys-a-split-guest.md),
a rebooted source no longer tells its destination that the image is gone, and the script had relied on that. It was ported, and has passed since. Nobody else has checked that port for strictness.

**Review.** A tester tried to break its latest fix by reading, and it held.
