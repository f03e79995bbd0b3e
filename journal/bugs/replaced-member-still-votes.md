# replaced-member-still-votes: a store member that was replaced at another address still counted towards the majority

**Fixed.**

**How it showed.** A member was replaced at another address, or five were made three. `ferry-store status` listed three voters and exited with 0, but the store stopped as soon as one of them did. That breaks P17 and P20.

**Found by.** A tester of the operator's tools.

**Cause.** A member removed only the entry at its own address, and the status never compared its list with etcd's.

**Fix.** The status shows each voter that is not in its list, and then does not exit with 0. The members remove such a voter once every listed member votes and all list the same names. A member that lists only itself removes nobody.
At first they looked only once after each start, and a tester of the fix had the old machine boot and join again afterwards. They now look every 20 s.

**Test.** `replaced_member_still_votes`, with `address` and `fewer`, and `returned_member_votes_for_ever`. Each failed before, and passed 5 runs of 5 after.

**Cost.** A member that is left out of the others' lists by mistake is removed even if it runs. It joins again once the lists are corrected. An old machine that is left running joins and is removed by turns.

**Review.** A tester tried to break its latest fix by reading, and it held.
