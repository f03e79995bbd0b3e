# hosts-restore-forgets-a-cordon: a confirmed cordon was lost in a restore

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The host was off when it was cordoned, lost power before its slow disk had synced, or had a full disk for a moment. After a restore it took guests.

**Cause.** The leader confirmed a cordon from the store alone, and the agent never repeated a failed write.

**Fix.** The agent repeats the write. The answer waits up to a second for the host's disk, and has `only_in_store` if the host is away or slower. After a restore from a backup, a host whose present boot no leader had reached is cordoned, with that reason. After an emptied store it is not, so a cordon that was answered with `only_in_store` can still go with the store.

**Test.** `restore_forgets_a_confirmed_cordon` in tests/bugs, in three forms, and `forgotten_test.cc`.

**Cost.** A cordon takes a round trip to its host and a sync. A host that was down during a restore must be uncordoned.
