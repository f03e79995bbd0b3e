# member-with-the-older-etcd-is-locked-out: a restore on a member with etcd 3.5 locked out those with 3.4

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** They failed at each try with "incompatible with current running cluster", and `status` gave no cause. The store stayed on one disk.

**Cause.** etcd raises a cluster's version once all its members have the newer release, and a new store has one member.

**Fix.** etcd raises nothing while it can't ask a member. So where the database is of an older cluster, `recover` adds a learner at an address where nobody answers, and a member with the older etcd takes that place first. A first store is founded by a member with the oldest etcd. A member that is shut out all the same, because the store went on without any like it, keeps its disk and says to upgrade.
To refuse the restore would not have done, since the others are stopped then, and can't be asked.

**Test.** `member_with_the_older_etcd_is_locked_out`, also with `two` and `new`. The suite has a stand-in for 3.5. All three also passed with the etcd of Debian 13.

**Cost.** Each rejoin asks for the store's version. The members' status has one more field.
