# hosts-mended-host-is-taken-for-a-clone: an old record kept a host with a new motherboard out for ever

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A host was emptied, mended and given guests again. After a restore of an earlier backup, or its return to a cell that had it before the repair, it was refused as a clone, and its running guests were presumed lost.

**Cause.** `may_be_a_clone` trusted the board and addresses in a record of any age.

**Fix.** A backup's record yields to a boot that a store has recorded, as the host's own past shows. A clone's boot is new, so it is still refused, once it has been asked for its past. A cell [takes a host's machine](hosts-clone-gets-in-by-an-old-record.md) from its latest stay.

**Tests.** `mended_host_is_taken_for_a_clone` in two forms, which both failed before, and `Clones.ABackupsRecordYieldsOnlyToABootThatAStoreHasRecorded`.

**Cost.** A mended host that also reboots between the store's loss and the restore still needs `ferry host declare-dead`. Its guests have then truly died.
