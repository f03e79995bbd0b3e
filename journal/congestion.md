# Replacing the pacer

*2027-01-04*

**The problem.** The [third pacer](seeing-queues.md) had 39 constants and no named states, and it had been tried only on empty
links. Beside one bursty TCP flow a migration got 2 to 4% of that flow's rate. Under 5% loss a 128 MiB guest stalled for 7.5 s. When
a switch came back with a thin uplink, 300 migrations paused 4,459 times, and the slowest resumed after 25 s.
This entry is about the fourth, which [was replaced in turn](rate-controller.md).

## The storm
The small storm has 80 migrations on 8 hosts, and 12 Mbit/s. Single runs, on a busy machine:

| design | pauses | slowest resume, s | slowest unblock, s |
| --- | --- | --- | --- |
| `d9a3d6e` | 706 | 9.6 | |
| each migration rations its own faults; longer silence limits | 279 | 5.6 | 13.9 |
| one ration for the host; a queue of dials | 80 | 1.8 | 2.9 |

- *Slowing bulk cannot cure it.* One outstanding fault for each guest is 1.2 MB, and the thin uplink's queue holds 31 kB.
- *One migration hears too seldom.* At 19 kB/s it has a round every second or so. A host pools ten of them.
- *The destination waits, not the source,* so the time from a fetch to its answer still measures the network. That was [later reversed](thin-links.md).
- *Equal spacing synchronised a host's migrations.* They lost a quarter of their packets at a ninth of their share, until it was jittered.
- *Growing by a share in each period was unfair,* as the faster host has more periods. It now gains the same each second.
- *Pings made it worse.* Each late answer drew a dozen pings, and then a probe. With 600 migrations that gave 909 pauses, and a resume of 9.7 s.
  Under congestion a ping now waits 0.5 s.
- *The limit.* At 3 Mbit/s for 80 migrations, which is about a page a second for each and a queue of three packets, the slowest guest was
  still blocked after 15 s. At 6.5 Mbit/s it was 6.7 s.

## The candidates
Single runs on a quiet 32-core machine, up to four labs side by side, with a draft between `9a7e2c5` and `5658e13`. The two plain ones are
[a patch](experiments/congestion/plain-tcp.patch) that turns pacing off (`P_PLAIN=1 P_CC=cubic`), on two lanes. A second run is in brackets.
The bursty cases are busy-network with four guests of 256 MiB; a share is Ferry's rate over the other flow's.

| | `d9a3d6e` | plain CUBIC | plain BBR | chosen |
| --- | --- | --- | --- | --- |
| one 512 MiB guest on 2 Gbit/s: stall, s | 0.23 (0.22) | 1.28 | 1.08 | 0.26 (0.24) |
| three at a time on one uplink: stall, s | 0.30 (0.44) | 1.25 | | 0.32 (0.49) |
| one-guest-10g: stall, s | 0.96 (0.88) | | | 0.89 (0.87) |
| one-guest-uncapped: split, s | 0.36 (0.36) | | | 0.39 (0.37) |
| 5% loss: stall, s | 5.5, on a busy machine | 3.7 | 0.58 | 0.52 (0.64) |
| bursts of 0.7 s: share, and the other flow's Mbit/s | 0.04 | 1.9, 598 | 4.6, 311 | 0.71, 1,048 (0.60, 1,102) |
| the same with priorities: stall, s; fault p99, µs | | 0.45; 3,504 | | 0.60; 1,870 (0.70; 1,935) |
| bursts of 10 ms: share | | 3.2 | | 0.16 |

Plain TCP fills the queue when it is alone, which is the common case, and takes more than its share when it is not. With priorities it
finishes sooner than the chosen one, but leaves the other flow under a third of the link. `--priority-marks honoured` is the nearest to it:
a loss-based window, shared by the host, that never drains. The old pacer stalls a lone guest about a tenth less; some of that may be
changes to polling, which these runs also had.

At `5658e13`, on a busy machine, busy-network gave a share of 0.96, and left the other flow 947 Mbit/s.

## What went wrong on the way
- *CUBIC under the pacer* gave a share of 0.46, BBR 0.39 and Reno 0.89 (busy machine). A paced lane's window is small when a burst begins, and CUBIC
  leaves slow start at the first queue. Even Reno's share depends on its history, so a lone migration competes on two lanes.
- *Three of our own hosts took one another for strangers,* and stalled four times as long. They overestimated their shares from the best round of a
  drain, and skipped each other's drains. The estimate is now the mean, and drains follow the wall clock.
- *Bursts of 10 ms are only partly solved.* Counting frequent drains as evidence gave a share of 0.67, and counting any growth of the queue gave 0.39 to 0.54.
  Both made a lone slow flow, or a crowd on a jittery path, compete with itself, and failed the unit tests. The other flow arrives at the link's full
  rate, so the queue grows only as fast as we send, just as our own would. Two narrower signs are used now: the link carried our whole rate during
  the drain, or the queue went although we had hardly yielded. They gave 0.71, 0.77 and 0.55 (busy machine).
- *A rule against false contests starved a real one.* A failed drain was excused while the queue was under twice the target. But the target grows as the
  rate falls, so beside 100 ms bursts a migration sank to 2% of the link for 8 s. The bound now depends on the path alone.
- *A congested spell left a move crawling* for 10 to 20 s after the heal, for four reasons. A lane's old backlog was paced at the new, lowest rate. A lone guest's
  ration sank to a page every 4 s. A receiver that waited for whole frames acknowledged late, which looked like a queue of 5 ms. And a drain that could not
  slow down any further never ended.

## Where it ended
Single runs at `6814385`, on a machine at a load of 40 to 90. None broke a promise.

| scenario | figure | target |
| --- | --- | --- |
| busy-network | share 1.20; the other flow kept 825 Mbit/s | 0.7; 667 |
| busy-short-bursts | share 1.04 (0.55 to 0.77 in earlier runs) | 0.7 |
| busy-long-bursts | share 0.41 (1.46 in an earlier, quiet run) | 0.7 |
| busy-network-priority | fault p99 3,170 µs | 1,500 |
| lossy-link | stall 1.0 s | 1 |
| storm-thin-uplink | slowest resume 4.7 s, slowest unblock 6.2 s, 325 pauses | 3; 3 |

Shares vary widely from run to run, as those of two plain TCP flows do. A draft before `9a7e2c5` resumed storm-thin-uplink in 1.75 s. Now the slowest
migrations reconcile within 0.4 s, and then wait seconds for their first page, probably on TCP's retransmissions in the first flood. Why that
tail grew was not isolated; pings and probes were added in between. In hybrid mode it was 5.8 s, and with 600 migrations 6.1 s.

## Real machines
Two VMs of 8 cores, with a round trip of about 1 ms through tunnels that use their cores; four guests of 1 GiB at once, at `5658e13`.

| | Gbit/s | of plain TCP |
| --- | --- | --- |
| 16 plain TCP streams, two runs | 2.16, 2.29 | |
| Ferry, two runs | 1.34, 1.48 | 60%, 67% |
| Ferry with pacing off | 1.63 | 73% |

The target of 90% is missed, and pacing is the smaller part of the gap. The rest was not isolated; Ferry's times also include the later guests' staggered starts.

## Four more ways to starve
These came from a trace of every round of every pacer, after `834f038`. The runs were on a 32-core machine at a load of 30 to 60, unless they say otherwise.

**A crowd took itself for other traffic.** That was storm-300's regression. One slow migration's drain failed before its neighbours had even seen the queue. It competed,
filled the queue, and so made every other drain fail. In a calm crowd of 120 moves on 12 hosts:

| design | time in Compete | median fault, ms | stall, s |
| --- | --- | --- | --- |
| `d9a3d6e` | | 8.0 | 6.9 |
| the pacer of `834f038` | 42% | 4.8 | 4.7 |
| ignore the weak signs of other traffic | 26% | 4.1 | 4.3 |
| yield for 225 ms before competing, and ignore them | 14% | 2.2 | 3.5 |
| never compete; the same with every lane timed | 0 | 0.9; 1.1 | 2.0; 2.1 |
| **yield for as long as 768 KiB take,** about 460 ms here | 0 | 0.7, 0.7 and 1.8 | 1.9, 1.9 and 3.4 |

In storm-300 itself, the median fault fell from 6.9 ms to 2.05 and 2.3, and stall outside faults from 18.5 s to 11.3 and 12.3 (at `249f373` and `c11432e`).

**Jitter passed for a queue.** Between real machines the least round trip was 0.8 ms, and one round in ten had 2 ms more on a link that was not full. Each such round lowered the rate.

| allowance for jitter on a long path | use of a jittery link, in the unit tests' model | seeds of that model with an unfair share |
| --- | --- | --- |
| 1.5 round trips, as at `834f038` | 26% | 0 of 60 |
| that, plus four times the measured change from round to round | 94% | 20 of 60 |
| the same, with a higher bar for calling a queue other traffic's | 95% | 0 of 50 |
| 3 round trips, with that bar | 96% | 0 of 50 |
| **2.25 round trips,** with that bar | 72% | 0 of 60 |

The three fuller ones keep more than the 3 ms of queue that another test allows, so we took the last. Only the first two rows ran on real machines: on four pairs, twice each, a
whole job's rate rose from 48% to 61% of that of 16 plain streams. The traces show the rest of the gap. The moves of a job start and end at different times, and those VMs
stall for 50 to 170 ms whenever an image is freed. With all four moves under way, the second row reached at best 83 to 100% of plain TCP's rate.

**A queue that dips but never empties,** as BBR's does, made each drain seem to work. In busy-long-bursts the share was 0.07 to 0.63 in eight runs, and 1.9 in one. A migration
now competes once the queue has not been empty for 125 ms, which gave 0.32 to 1.33 in six runs, with a median of 0.72. With 250 ms it gave 0.35 to 0.43. The rule never fired among 16 of our own
moves. On long paths it made our own flows compete, so it is not used there.

**The lowest rate was a trap.** Behind its neighbours' short queue, a migration at 100 kB/s grew by 6% a second, and storm-giants failed now and then. A least gain of
100 kB/s each second was not enough: storm-giants still failed once in four runs, and storm-thin-wide once. Their traces showed three more causes, and each has its cure:

- The pacer followed a ration only when a round of bulk ended, and under a low ration none does. It came out at the lowest rate, and judged the path by a round of 19 s.
  It now follows every change of the ration, and starts afresh.
- One overflow of a competing migration's own window brought a ration, which took it from 21 MB/s to under 1. Heavy loss must now last for 200 ms.
- A slow migration has a round every 100 ms or so, and its neighbours' queue kept it slow. Below 2 MB/s for a host, the pace now yields only to loss.

busy-network once timed out at `c15e39b`, with a move at 1.7 MB/s for 120 s, and left no trace. The unit tests' model has such a trap at that commit, when the other flow's queue
is about 3 ms. With the rules above it has none: over 72 paths and queues, the lowest rate was 18 MB/s of 125, on a long path.

**A queue that leaps and empties** is not cured. At `4b4527e`, on machines of 8 cores, busy-network passed 15 runs of 15, but six took 62 to 125 s against about 45.
The lab's switch was short of CPU there, and the queue leapt between 0.3 and 5 ms. A migration yielded at every leap, and stayed near 10 MB/s for seconds.
[A patch](experiments/congestion/leaping-queue.patch) takes a leap as a sign of other traffic if the link had room. In the unit tests' model it raised the use of the link
from 16% to 60%, but it has not run on real processes, so it is not shipped.

The [large fetches](cpu.md) that save CPU made rounds too long to see a burst of 10 ms, and busy-short-bursts' share fell from between 0.60 and 0.93 to 0.17. A migration that drains
over twelve times a second now keeps its fetches small, which gave 0.50 to 0.64 in three runs.

The pacer has grown by these rules, and no constant was shown to be needless. A delay-based window for the whole host, clocked by receipts as the
[queue of answers](thin-links.md) is, might replace most of it.
