# rolls-host-changes-cell: a roll forgot a canary that changed cells, and a patch that failed meanwhile

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A soaking canary was given to another cell, and its roll flashed a second host. And a patch command failed after its host had changed cells, and that host was called safe to reboot.

**Cause.** The old cell took a soaking host for done. The new cell took over only a failure that was already recorded.

**Fix.** A soaking host that leaves fails its roll's part, as any unfinished host does. If it is the canary of a roll with other cells, the roll also halts. A host that arrives in mid-patch has failed, as it would have if its job had ended.

**Cost.** Such a host stays closed until it is uncordoned or patched again, even if its patch went well.

**Test.** `host_changes_cell_in_a_roll`.
