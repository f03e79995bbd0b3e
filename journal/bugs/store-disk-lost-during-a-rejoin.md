# store-disk-lost-during-a-rejoin: one lost disk left the store waiting for an operator

**Open.** If a store member loses its disk in the seconds in which another is catching up after a restart, the store stays down until an operator runs `ferry-store recover`; no write is lost.

**How it showed.** In [half an hour of chaos](../../tests/lab/chaos/README.md#runs) with seed 37101, c2 rebooted with its disk intact, and c1 lost its disk 7 s later. The store never came back, so no job ended and no later loss was reported.
That breaks P17. `ferry-store status` named the member to recover, but said that a majority of the disks were gone.

**Cause.** [A member that restarts gives up its disk](../store-restart.md), since it can't know whether that is old, and joins as a learner. Until it votes there are two voters, and the loss of one is the loss of the majority.

**Test.** `disk_lost_while_a_member_catches_up`, which failed in 5 runs of 5. It also shows that `recover` brings back every write.
