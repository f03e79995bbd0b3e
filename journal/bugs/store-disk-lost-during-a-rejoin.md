# store-disk-lost-during-a-rejoin: one lost disk left the store waiting for an operator

**Partly fixed.** If two of five store members lose their disks in the seconds in which a third is catching up, the store stays down until an operator runs `ferry-store recover`; no write is lost.

**How it showed.** In [half an hour of chaos](../../tests/lab/chaos/README.md#runs) with seed 37101, c2 rebooted with its disk intact, and c1 lost its disk 7 s later. The store never came back, so no job ended and no later loss was reported.
That breaks P17. `ferry-store status` named the member to recover, but said that a majority of the disks were gone.

**Found by.** That run of chaos.

**Cause.** [A member that restarts gives up its disk](../store-restart.md), since it can't know whether that is old, and joins as a learner. Until it votes there are two voters, and the loss of one is the loss of the majority.

**Fix.** With two voters, every commit and every election needs both. So the one that is left has every confirmed write, and no log can contradict its own, provided that its disk is not an old one.
It knows that if its etcd has run ever since it voted in a majority. When every member answers and none has the other voter's disk, it stops etcd, adds that voter's removal to its log in a new term,
marks the log as committed, and starts again. The store keeps its id, so no job is paused.

The members still wait for `recover`, with nothing lost, if the last voter has restarted too.

At first they also waited if the disk was lost in the moment in which the learner was promoted, since the last voter's log then has a change of voters that it does not know to be committed.
Up to that change no other log can contradict its own, for the same reason as above. So it now marks its log as committed that far and no further, and starts again. It and the new voter are then a majority of three.

A tester of the fix showed that it does not reach a store of five, which has four voters during a rejoin. If two of them are lost, the more complete of the other two has every confirmed write.
But neither can know that alone: both would have to stop, and agree which goes on. That was not built, since a mistake in it would lose writes, and the bug only costs time.

**Test.** `two_of_five_disks_lost_during_a_rejoin` shows what is left, and is expected to fail. `disk_lost_while_a_member_catches_up`, alone and with `damaged`, failed before, and passed 5 runs of 5 after. With `old` it checks that a last voter which has restarted does not go on.
`disk_lost_as_a_learner_is_promoted` failed before that last change, and passed 5 runs of 5 after.
Under load, a member lost its disk 49 times within 1.2 s of the start of another's rejoin. The last voter went on alone in 18 of those, every member voted again within 14 s, and no confirmed write was missing.

**Cost.** Until the learner has caught up, a confirmed write is on one disk only, as it is after `recover`. `ferry-store run` now writes to etcd's log, which only `recover` did, and to a copy.

**Review.** A tester of the latest fix emptied a second member's disk up to 1.5 s into another's rejoin, 12 times, on real processes under writes. The store was whole again within 26 s each time, with all of 2,000 confirmed keys. Whether any of those hit the moment of a promotion is not known; that case held by reading.
