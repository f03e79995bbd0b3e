# Running on many machines

*2027-01-04* What it says we could have done was only argued.

## One command on each machine, and no conductor
The lab on one machine does its faults itself, and knows everything at once. Across machines it must
not run commands remotely. So each share learns all it needs from Ferry's own API: when the fleet is
up, which of its hosts to patch, and when the job is over. Faults come from outside, as a list of
times. The shares' records are merged into the very folder that one machine would have left, so there
is one checker.

**Clocks.** A blackout lasts about 2 ms, and the machines' clocks were said to agree only within tens.
A tolerance of that size would have made promise 1's comparison of times, and the blackout figures,
meaningless. So each share measures its offset by UDP, and the merge corrects every time. The doubt
left was about 1 ms, and 1.3 ms with 2,000 in flight.

## What the real links showed
Seconds for each source to send 12 GiB, four guests at a time. Plain TCP, with 16 streams for each of
16 pairs at once, carried 0.9 to 4.7 Gbit/s, and later 0.7 to 5.0, which is 21 to 156 s.

| pacer | machines | fastest pair | median | slowest |
| --- | --- | --- | --- | --- |
| a window (`9ddc473`) | 32 | 39 | 47 | 173 |
| a rate (`73dbea6`) | 32 | 39 | 83 | 288 |
| the same, ignoring stalls (`66ba7de`) | 8 | | | 276 |
| with the trap fixed, and jitter tolerated | 32 | 40 | 63 | 4 of 12 guests by 222 s, when we stopped it |

**A wrong guess.** With a least round trip of 0.6 ms and a usual one of 1.5, the pacer's 80 µs of
tolerated queue looked like the whole cause. Tolerating four times the path's own delay halved the
median move on 8 machines, but two moves were still unfinished after 290 s, when we stopped that run.

**The trap.** The stragglers gained 1/64 of their pages every 13 s, then 14, then 15: that was the
guest's own faults, thinning out, and bulk had all but stopped. The pacer dropped a round after one
long gap, and believed only two gaps in a row. At a low rate TCP sends small answers together, so long
and short gaps alternated, and no round ever ended. Now gaps are believed until a round passes without one.

**The cure.** Every noisy round was still a step down, and on the worst pair the rate collapsed. That pacer
was [replaced](seeing-queues.md).

## 300 paused
The first try had no cap. 17 guests had arrived before the partition, so 287 were paused, and it failed
its expectation of 300. It also showed the aborted prepares. Reserving memory for 19 guests takes longer
than moving the first, so no moment had all of them in flight. The scenario now caps each move at
100 Mbit/s; its expectation, seed and partition are the same.

## What tolerating jitter costs
`main-job` at a quarter of its sizes and rates, six seeds each way, each run on a machine of its own.
All twelve passed. Stall for each guest was 0.90 s with the change and 0.88 s without, and outside
faults 0.102 s and 0.095 s. We kept it: that is 7 ms in a lab whose links have no delay, and real ones do.

## 2,000 guests of 1 GiB
**The rehearsal failed.** Eight sources each sent 25 guests at once, over links capped at 600 Mbit/s. That should take
about 400 s, but after 720 s 21 moves were still running at the pacer's lowest rate, 1 Mbit/s, on links that were 90% idle.

A trace of each round showed why. The kernel's least round trip was 0.7 to 1.0 ms, but the pacer's was 0.09 to 0.17 ms, on all four
pairs that we traced. When a packet is late, TCP sends it again, and the original's acknowledgement may arrive just after the copy has left.
A lane's stopwatch timed that as a very quick round trip. From then on the ordinary 2 ms looked like a queue. Slow flows drained it for
ever, and fast ones took it for other traffic and competed, which built a real queue of 30 to 40 ms. The lab's links have no delay, so there the mistake cost nothing.

We could have made the stopwatch ignore packets that were sent twice, but it may miss the first stamp. Instead the pacer takes the
least round trip only from TCP, which obeys Karn's rule. With 25 guests of 256 MiB on each of four pairs:

| | seconds to empty each source | each move's rate in mid-run, Mbit/s |
| --- | --- | --- |
| before | 112, and three unfinished at 130 | from 1 up |
| after | 113, 118, 125, 126 | all within about a tenth of their median |

The same traces showed a second cost. Whenever a source freed an image, these machines stalled for about 110 ms. TCP sent packets again, the
host took that for heavy loss, and its ration held it to a tenth of the link or less for 1 to 3 s. `3293059` stopped counting those.

**The second rehearsal passed, and the real run did not** ([figures](many-machines-figures.md#2000-guests-of-1-gib-in-flight-on-160-machines)). Our mistakes:

- The slowest of the rehearsal's 8 pairs took 624 s of the 720 allowed, and its destination had lost the most processor time. We should have expected the slowest of 80 to take
  much longer, and either allowed for that or set the worst machines aside first. We did not change the limit afterwards.
- We allowed three minutes for the machines to start, and they took over seven. That left no time to wait for the last two pairs, or to repeat the 16 machines
  at the same commit. So the two sizes differ in several changes to the pacer.
- A share replays its guests only once the job has ended, or long after its timeout. To keep the evidence, a one-off script replayed every guest 780 s into the job,
  with `ferry-verify` and the scenario's seeds, and added the same lines to the records. The lab should let a share take stock on request.

Next we would have the planner spread each source's guests over several destinations, and start fewer moves on a path that has shown itself slow.

## Repeating the tests that depend on chance
We ran the randomized tests and the scenarios again and again, each copy alone on a machine of 8 cores.

| what failed | how often | cause | at `4b4527e` |
| --- | --- | --- | --- |
| the audit of rolls | 2 of 11 at `834f038` | a canary passed without carrying a guest | 0 of 4, and none in between |
| a tampering that the audit must catch | 1 of 10 | the audit excused a loss too easily | 0 of 2, and none in between |
| the audit's drills, with a fresh seed | 1 of 7 at `0c0959c` | after a restore, a new leader showed an old move from the store as if it were current | 0 of 4, and none in between |
| a replay just after a retracted loss | 3 runs of the parallel tests | the leader refused to verify a guest just after its move | 0 of 1 |
| `storm-giants`, `storm-thin-wide`, `busy-network` | 2, 2 and 1 times, in about 25 runs each | the pacer left a slow migration starved | 0 of 16, 16 and 19 |

Two runs of the parallel tests, at `51fc6da` and `4b4527e`, each showed one more failure, and we stopped their machines before the test was named. By its place in the run,
the second was probably the job that goes round a black hole, which `636af3f` fixed only in part. The first is unexplained.
At `3678a11`, one of three runs of the parallel tests failed in `test_no_guest_is_handed_over_across_a_black_hole[out-HYBRID]`,
which waited 30 s in vain for its diagnosis. It was the same livelock in hybrid mode, and `de247ad` fixes both ([bugs-found.md](bugs-found.md)). That test then passed in 4 runs of 4 on the cores where it had failed in 3 of 4.

## The bottlenecks, in the order in which they appeared
1. **First touch of memory.** Reserving 1 GiB took seconds on a fresh machine, with the link idle. Several
   threads now share it.
2. **The slowest pair sets the job's time.** The planner shares guests out by room and by moves under
   way, not by the speed that each path has shown. Still there.
3. **Prepares were given up too soon.** With 19 guests arriving at once, the last waited longer for its
   memory than the leader allowed. The allowance now counts all that the destination is reserving.
4. **A slow flow could stay slow for minutes.** Its answers came in pairs, and the pacer took each gap
   for a stall and never measured again. Fixed.
5. **The pacer took jitter for a queue,** and collapsed on poor paths. It now believes only a queue that delays
   even the quickest packet, as the kernel times it.
6. **Slow flows starved beside fast ones** on these long paths, and a capped run timed out. They are now
   timed as well, and tolerate more queue. The run with 300 paused had taken ten minutes, and now takes three.
7. **Paths fall silent by themselves,** now and then. No recorded fault explains it, so it counts as a false pause.
8. **One mistimed packet made a path look queued for good,** and moves crawled on idle links. Fixed.
9. **A stall of 100 ms looked like heavy loss,** and cut a host to a fraction of its link for seconds. Needless retransmissions no longer count as losses.
