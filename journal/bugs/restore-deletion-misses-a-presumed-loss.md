# restore-deletion-misses-a-presumed-loss: after a second restore, a deletion was called done while its guest ran

**Fixed.**

**Found by.** [The model of the leader's verdicts](../../tests/spec/verdicts.pml), which excused the case, and then a tester with real processes.

**How it showed.** The store was restored while a host was cut off, and that host was declared dead. Its guest was presumed lost, and a backup was taken. The host returned, and the guest moved to another rack. That backup was restored while that rack was silent. `ferry vm delete` exited with 0, and the guest ran on and came back (P27, P40, P116).

**Cause.** A deletion waited for the resync if a backup had the guest as lost, but not if it had it as presumed lost. Either verdict may have been taken back since.

**Fix.** It waits in both cases. Without its excuse, the model then showed a twin: an image that a move had left behind made the leader take the backup's record for its own. Before the resync it no longer does.

**Test.** `deletion_misses_a_presumed_loss` failed in each mode without the fix, and passed 5 runs of 5 in each with it. The twin was not tried on real processes. The unit test `AnImageDoesNotConfirmALossThatTheBackupOnlyPresumes` shows it, and `./dev spec --deep` checks the rule.

**Cost.** After a restore, the deletion of a guest that the backup has as presumed lost is not called done before the resync.

**Review.** The tester who showed the bug also proposed this change, so this is no independent review. On real processes the case failed 4 runs of 4 before it, and passed 5 of 5 with it. By reading, such a record keeps its backup's id, so its deletion also waits for the resync after any later election.
The model does not have the new rule yet, so `no_false_deletion` still excuses this case. Its other exception, a backup that has the guest as being deleted, was not tried on real processes. P28 allows that one.
A second tester, at `b2607acc`, added one fault after the second restore, in one run each: a restart of the controller, a reboot of the guest's old host, a third restore from a new backup, and a crash of the controller during the deletion. No deletion was called done while the guest ran, and each was carried out when its host returned.
