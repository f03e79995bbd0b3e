# jobs-restore-trusts-a-failed-host: after a restore, a roll sent guests to firmware that had killed one

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** A canary failed in its soak, an older backup was restored, and the roll was submitted again. It took the host's level for a pass.

**Cause.** Only the store knew of the failure.

**Fix.** Orders carry the failure and its date, and the host keeps them on its disk. A leader that first hears a host takes over a failure that is later than its record. A host that lost its power can't be told, so one that was down during the restore fails too if the backup has another level for it. Treating a failure as a cordon was rejected, since a roll counts a cordoned host at its level as done.

**Test.** `roll_after_a_restore_trusts_a_failed_host` in tests/bugs, in three forms, and `forgotten_test.cc`.

**Cost.** One write on the host for each failure, and one when it is lifted.
