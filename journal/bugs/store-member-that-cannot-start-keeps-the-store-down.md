# member-that-cannot-start-keeps-the-store-down: one full tmpfs kept two sound members from forming the store

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** After a power cut, one of the two members that were chosen to resume could not load its checkpoint. The third waited for ever, because "the others are forming a majority".

**Cause.** The others learned only of an etcd that kept exiting, and not of a start that failed earlier or for want of room.

**Fix.** Such a member says that it can't start, until it next votes, and is chosen last. It is still chosen if no other log is as complete, since one of the other disks may be old. Its disk does not count as damaged, so nobody is told to recover.

**Test.** `member_that_cannot_start_keeps_the_store_down`, and `Restart.OneThatCannotStartIsLeftOutUnlessItIsNeeded`.

**Cost.** The members' status has one more field.
