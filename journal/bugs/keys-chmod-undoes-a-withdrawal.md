# keys-chmod-undoes-a-withdrawal: a `chmod` of an old list undoes a withdrawal that only a dead controller had

**Fixed.** Found by an independent check of [an earlier fix](keys-dead-controllers-list-outlasts-a-rollback.md), by a model.

**How it showed.** A token or a host's key was withdrawn on one controller, which died. After a `chmod` of the others' files and a reload, its holder was let in again.

**Cause.** Since that fix, `date_of` takes a file's ctime for the time at which it was installed.

**Fix.** The earlier fix was undone.

**Test.** `chmod_undoes_a_withdrawal` and `chmod_undoes_a_withdrawal key`.
