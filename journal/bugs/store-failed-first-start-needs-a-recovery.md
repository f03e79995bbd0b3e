# failed-first-start-needs-a-recovery: a new store never formed after its first etcd had failed twice

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** Another program held a port for a moment. The members then said that "a store has existed".

**Cause.** The second founding set the first one's empty folder aside, and a disk in `set-aside/` counts as a sign of a store.

**Fix.** A founding deletes that folder. It happens only if no disk has a log, a record or any damage.

**Test.** `failed_first_start_needs_a_recovery`.

**Cost.** None.
