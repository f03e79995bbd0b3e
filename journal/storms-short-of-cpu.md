# Hybrid storms on a machine that is short of CPU

*2027-01-05* All runs were on a machine that was doing much other work, so the times are rough.

**The problem.** Pinned to two cores, storm-thin-wide in hybrid mode had failed 3 runs of 8, and most thin storms aborted a pre-copy for a black hole that did not exist.

## Moves that crawled after the heal
On one core it failed every time: 36 of 40 moves sent only 1 or 2 Mbit/s each, some for a minute, on an empty link of 1 Gbit/s. We guessed at the ration, or at the moves' turns.
Printing the pacer's rounds showed neither. Acknowledgements came 3 to 7 ms late, which is over the largest target, so the pacer yielded. Its third rule should then learn to tolerate the delay.
But it learns by the round, and forgets by the second. A slow flow has only a few rounds in a second, so it could never learn, and so stayed slow.

The rule that was wrong is that any long queue may be our own. A flow of 300 kB/s has 1,500 bytes in a queue of 5 ms, and can't shrink it by yielding.

| a flow does not yield below | result |
| --- | --- |
| no limit, as before | the job took 130 and 135 s on one core |
| the same by another route: no ceiling on a slow flow's target | two unit tests failed, since the flow no longer believed a slow link |
| its part of its host's 8 KiB in the queue | 79 s. A unit test failed: a lone flow of 1.5 MB/s competed with a crowd too soon |
| a page in the queue | a unit test failed: a crowd of 80 kept a queue of 2.4 ms, where 1.5 is allowed |
| its part, but at most a page | the unit tests passed, and so did four runs on two cores. But storm-thinnest, with ten moves a host, crawled there in two runs of two |
| **its part, from one packet to one page** | the unit tests passed, and so did storm-thinnest on two cores, in three runs of three |

The old pacer also passed its three runs on two cores that day, so only the runs on one core and the unit test show the gain. One core is still too few to pass.

## False black holes
A probe with small segments sometimes wins by luck as the link comes back. The leader aborts a move that is stuck on small segments for 3 s, but the move had been stuck since the outage began,
so it went at once. In most such cases the move would have been back on full segments within a second. Now it must also have been on small segments for 3 s.
In twelve thin storms in hybrid mode since, none of the moves that switched was aborted.

We first restarted the time as stuck at the switch. That also hides the likely cause for 3 s, so a real black hole on a slow host could be aborted without being named. The report now has both times.

## Pauses as 300 pre-copies start
These are true silences. The 30 destinations start 240 threads to reserve 29 GiB on one machine, and their agents stall for seconds, so that even the leader calls them silent.
A pause before the handover costs a guest nothing, and a real host has its cores to itself, so we left it.
