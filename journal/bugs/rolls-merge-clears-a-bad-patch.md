# rolls-merge-clears-a-bad-patch: a patch that had halted its roll was trusted once its host had changed cells

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** After a merge of cells, a new guest went to such a host, though unpatched hosts had room.

**Cause.** Only the old cell's jobs told that the patch was bad.

**Fix.** The new cell reads those jobs as it takes the host over, and marks its patch as untried.

**Cost.** That host also takes no `never_canary` guest, until a roll has proven its patch or given it another.

**Test.** `merge_clears_a_bad_patch`.
