# store-of-five-confirms-on-two-disks: a store of five confirmed writes that only two disks held

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** Two members restarted in turn, and each went down before it had caught up. That left three voters, of which two confirmed writes. When those two came back with old disks, the store was whole again without the writes. Two members that merely restarted together also left three voters for a while.

**Cause.** A member that rejoined removed its old id, however few voters were left.

**Fix.** In a store of more than three, a member first moves its old id to an address where nobody answers, so that it still counts. It then takes etcd's one place for a learner, and only then removes such an empty seat, unless that would make two disks a majority. The learner's place thus serves as a lock. To count the voters first would not have done, since two members can both count five. To have the second member wait for the first would have kept a sound member out for as long as another is down.
A store still has fewer voters just after it is founded or recovered, and when members leave it because of damage in memory.

**Test.** `store_of_five_confirms_on_two_disks`, and `test_two_of_five_that_restart_together_leave_four_voters` in `test_store.py`.

**Cost.** A rejoin in a store of five takes one more change of members. With two members catching up and a third down, the store now takes no writes. Members of 0.4 still remove their own ids.
