# member-needs-more-than-four-databases: after a power cut, a member needed up to 6.5 times its database in memory

**Open,** though much smaller.

**Found by.** An independent check of the store, by a model.

**How it showed.** With a database of about 110 MiB, all of it written lately, members peaked at 5.1 to 6.5 times that. store.md says to allow four times.

**Cause.** Each member that asked for the log had a thread read the whole database, into a string that grew by doubling. Besides, etcd holds its recent log in its heap, which Go lets grow to twice what it holds.

**Fix.** Threads now share one inspection, and a file is read into a string of its size. That gave 4.8 times. With `GOGC=25` for etcd as well, it is 3.9 times: the database, a checkpoint's copy, and about twice that in etcd.
Held against [its own database](suite-members-databases-differ.md), the worst member of three needs 3.5 to 4.5 times on a loaded machine.
That leaves no margin, and etcd keeps up to 15,000 entries whatever their size, so the case stays marked as open. To stream a checkpoint to the disk would save one more copy, and was not tried.

**Test.** `member_needs_more_than_four_databases`.

**Cost.** etcd used about 7% more CPU for 9,600 small writes, which took the same 3.9 s.
