# B14: a member whose log was gone deleted its database

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A store of one member lost its log's folder. It started empty without a word, and its intact database was deleted.

**Cause.** A disk with no log counted as empty, and only a disk with a log was kept.

**Fix.** A disk records that it has voted. If it has, or its database has records, a missing log is damage. A new store starts by itself only if no disk shows that one has existed. Whatever etcd's folder holds is kept when it is replaced.

**Test.** `missing_log_deletes_the_database` lost 20 writes before, and passed 5 runs of 5 after.

**Cost.** Such a member waits for `ferry-store recover`. Wholly empty data folders still start a new store, since nothing then remembers the old one.

**Review.** On real processes, a tester emptied the log's folder, cut the log to nothing, and removed it together with the disk's mark. The member never started empty, and `recover` brought back all 20 writes. Without its database it started with all of them. With both gone it waited too, and `recover` then made an empty store.
