# keys-dead-controllers-list-outlasts-a-rollback: a wrong list stayed in force after the old files were moved back

**Open.** The fix below was undone, and its tests are expected failures. It refused a new token that only one controller had, which 0.4 accepts and two older tests demand.

 Found by an independent check of [an earlier fix](keys-withdrawal-reaches-one-controller.md), by a model.

**How it showed.** A controller died with a list that wrongly refused a key or a token. The others' old files were moved back and reloaded, but the refusal stayed, and no concern said why.

**Cause.** A file's date was its mtime, which `mv` and `cp -p` keep. Only the living were compared for the concern.

**Fix.** The date is the ctime of the file, or of a link to it, which says when it was installed. `files_differ` says when a dead controller's list is in force.

**Test.** `dead_controllers_list_outlasts_a_rollback` in two forms, which both failed before.

**Cost.** A `chmod` or `chown` counts as an install. So it ends a withdrawal that only a dead controller had, at the next reload.

**A second fix** [was undone too](keys-slips-in-the-rule-of-withdrawals.md).
