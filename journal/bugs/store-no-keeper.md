# store-no-keeper: a member ran without its keeper of snapshots, and only logged that

**Fixed.** Found by a reading of the documents, by a model.

**How it showed.** Where seccomp filters are forbidden, a member voted, though a power cut after a snapshot would damage its disk (P139).

**Cause.** The keeper's failure to start was a warning.

**Fix.** Such a member refuses to start, before it touches its disk, unless `FERRY_STORE_WITHOUT_KEEPER=true`.

**Test.** `store_runs_without_its_snapshot_keeper`, which failed before.

**Cost.** A member in such a container needs that variable.
