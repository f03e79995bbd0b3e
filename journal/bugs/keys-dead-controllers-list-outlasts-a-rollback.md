# keys-dead-controllers-list-outlasts-a-rollback: a wrong list stayed in force after the old files were moved back

**Fixed.** Found by an independent check of [an earlier fix](keys-withdrawal-reaches-one-controller.md), by a model.

**How it showed.** A controller died with a list that wrongly refused a key or a token. The others' old files were moved back and reloaded, but the refusal stayed, and no concern said why.

**Cause.** A file's date was its mtime, which `mv` and `cp -p` keep. Only the living were compared for the concern.

**Fix.** A reload that finds another file, by its inode or mtime, dates the list from that moment, and never before a list that it has heard of. A dead controller's list counts until every living one's is as late. `files_differ` says when it refuses anything.

**Tried in vain.** The file's ctime also changes with [a `chmod`](keys-chmod-undoes-a-withdrawal.md).

**Test.** `dead_controllers_list_outlasts_a_rollback` in two forms, which both failed before.

**Cost.** A file that is moved back while its controller is stopped keeps its old date. The concern then asks for another install.
