# Where the main job's time goes

Each section has one table, in the order of the changes. `./dev lab time` prints the later ones, and [the lab's page](../tests/lab/README.md#where-the-time-goes) says how it counts.

## The first table, at 3ba5b251
*2027-01-10.* These are the first runs of the main job, a roll in hybrid mode with whole handovers, on many machines. A model that had not written the code made them.
The questions were: where does its time go with the user's 6,000 hosts as real processes, and what makes the tail when real bytes cross real machines? 32 cores can hold neither.

| | `main-job` | [`real-bytes`](../scenarios/many-machines/real-bytes.json) | [`full-count`](../scenarios/many-machines/full-count.json) |
| --- | --- | --- | --- |
| machines; runs | one, quiet; three | 60, and four for control; one | the same; one |
| hosts, guests, data | 16, 54, 48 GiB | 60, 630, 653 GiB | 6,000, 40,000, 775 GiB |
| **the job, s** | **78 to 80** | **not ended at its limit of 540** | **198** |
| **the limit, s** | about 44 | about 105 | about 41 |
| **their ratio** | 1.8 | over 5 | 4.8 |
| hosts had begun to empty: half, 90%, last | | 187, 386, 427 | 65, 101, 180 |
| were empty | 45, 72, 74 | 280, 495, 584 | 78, 120, 190 |
| were back | 50, 77, 79 | 285, 500, not seen | 86, 127, 197 |
| one move, s: median, slowest 1% | | 9.5, 96 | 0.89, 16 |
| its Mbit/s while it copies: median, slowest 10% | 2,940, 2,070 | 1,610, 421 | 522, 84 |
| a guest's lost time, s: mean, worst | 0.005, 0.03 | 0.028, 4.0 | not told apart from its gaps between accesses |
| an emptying host was sending | 90% | 80% | 32% |
| had a move prepared, and not released | 8% | 18% | 26% |
| waited for a destination to reserve | 1% | 1% | 13% |
| had no move ordered | 1% | 1% | 30% |
| moves copying at once, mean; allowed | 3; 16 | 12; 2,000 | 150; 2,000 |
| up to the 90%, hosts' cores: computing, kernel, disk, stolen, **idle** | not measured | 3, 8, 0, 16, **73%** | 11, 23, 0, 14, **52%** |
| each machine sent, Mbit/s; plain TCP | | 246; 2,110 | 476; 3,010 |
| moves for each guest; aborted | 1.15; not counted | 1.17; 90 of 822 | 1.11; 357 of 44,581 |
| the five promises | held | held | held, and all 40,000 were replayed |

On many machines, three were cut off for 25 s about 50 s into the job, and a leader's machine lost power at about 100 s. The machines were VMs of 8 cores, joined by tunnels with round trips of 2 to 3 ms. Their speeds differ and vary, and the worst lost 55% of its cores to its hypervisor.
Plain TCP was measured just after the job, with all machines sending at once, so it may have met other theft.

### How the limits were counted
- **main-job:** half of the hosts send 48 GiB at 3.8 Gbit/s each, which is 14 s. The switch's reboot adds 25 s, and the last patch 5.
- **real-bytes:** 285 GiB are free, and a half-empty host holds 10 GiB of that, so 27 hosts can empty at once. At 2.11 Gbit/s each they take 98 s, and a patch follows. With only 15 at once, as today, it is 180 s.
- **full-count:** all data at the 184 Gbit/s that plain TCP carried in all, and a patch. Half of the bytes stayed within a machine, so the true limit is lower. A job that lasts until the cut needs 66 s.

### The machines mostly waited
1. **Few hosts empty at once.** A roll lets only as many empty as may be down. In `real-bytes`, 15 emptied and under one was down on average.
2. **A host sends to one destination at a time,** so a slow destination idles a sound source. A rack whose uplink is not given sent one or two moves at a time.
3. **A move is far slower than TCP on a slow machine.** Where an end lost over 30% of its cores, a move's median was 527 Mbit/s, and such machines carried 1,820 by plain TCP. With under 5% lost, the figures were 2,490 and 2,140. Some moves had 31. The cause was not traced. The pacer, a single lane and the small window are suspects.
4. **The remedy throws work away.** 83 moves of `real-bytes` were aborted because "another host should be quicker". The last host, whose own machine was the slow one, had 8 of its 19 aborted.
5. **An election aborts every move that is not yet released:** 241 in `full-count`, where the fleet's rate fell from 73 to 8 Gbit/s as its end neared. A cut of 5% of the hosts took it from 61 to 11, since the roll was held.
6. **Each step through a leader takes about 0.2 s,** and a host's moves don't overlap enough to hide that. This matters only for guests as small as these.

### Why the last ones were last
In `full-count` the tail was 70 s, or 37% of the time until the last host was empty. Of the last 60 hosts, 50 were in four racks on one machine that lost 45% of its cores. Some of them began to empty only at 160 to 180 s, with the rest of the fleet idle.
In `real-bytes` the last was the slowest machine, and the next was a sound one that began only at 378 s.

### What else showed
- **The first try of `full-count` could not create its guests.** 240 clients got about 50 confirmed writes a second, and 21 machines gave up on time-outs. Each creation made two blocking commits on one thread. The run above made its guests on the agents' own sockets.
- **A share ignores `whole_handover`,** so no earlier run on many machines had Ferry's default. It also lists every host once a second from each machine. A patch worked round all three for these runs. The lab has since been mended for the first two.
- A guest's blackout is counted from its last access, so a guest that makes five a second shows up to 0.2 s.
- The agents took 14 CPU s for each GiB in `full-count`, the idle ones included, and the largest controller had 533 MiB.

A sampler of /proc/stat ran beside each share, and a script made the figures from the merged records. Both have become `./dev lab time`.
That counts a paused move apart from a sending one, and takes an emptying host's shares only up to the 90%, so those rows differ a little from the ones above.

### The same faults on one machine
`real-bytes-on-one` is meant for iterating without 64 machines. One run of 3ba5b251, on 32 cores that other work kept 95% busy or stolen, showed the same picture:

| | `real-bytes` | `real-bytes-on-one` |
| --- | --- | --- |
| the job over the limit | over 5 | 7.9 (291 s against 37) |
| hosts emptying at once; could be | 13.5; 27 | 14.4; 27 |
| moves aborted | 11% | 5.6% |
| moves for each guest | 1.17 | 1.20 |
| the median move's rate over its link's | 0.76 | 0.34 |

The last row is far too low, probably because of the other work, so the ratio of 7.9 is no baseline.

## The second table, after wider rolls and batched writes
*2027-01-10.* **The question,** written before the runs: where does the main job's time go now, at full size and with its guests created through the API? 32 cores hold neither 6,000 agents nor 653 GiB.

**Neither job got shorter, and `real-bytes` failed.** Each ran once, on 60 machines of 8 cores and four for control, joined by tunnels. A model that had not written the code made the runs.
Three machines were cut off from 50 to 75 s, and the first cell's leader lost power at 100 s and stayed off. These were other machines than in the first table, and more of their cores were stolen. Single runs can't tell a small gain from that.

| counted as in the first table | `real-bytes`: 3ba5b251 | now | `full-count`: 3ba5b251 | now | goal |
| --- | --- | --- | --- | --- | --- |
| the job, s | not ended at 540 | not ended at 540; done at 587 | 198 | **247** | twice the limit; 99 |
| hosts were empty: half, 90%, last | 280, 495, 584 | 259, 444, 581 | 78, 120, 190 | 79, 120, 239 | |
| the tail's share | 15% | 24% | 37% | **50%** | 15% in `full-count` |
| moves aborted | 11% | 5.6% | 0.8% | 1.0% | 2% |
| moves for each guest | 1.17 | 1.17 | 1.11 | 1.12 | no more |
| lost time, s: mean, worst | 0.028, 4.0 | 0.030, 2.8 | 0.073, 0.83 | 0.078, 2.2 | no more |
| cores stolen, up to the 90% | 16% | 19% | 14% | 21% | |
| creating the guests through the API | | 7 s | gave up | **181 s** | |

Lost time in `full-count` is mostly the guests' own gaps between accesses.
Its 240 clients created 221 guests a second, and about 320 while all of them still had work. The median call took 0.66 s, and the slowest 4.1. Another 338 calls got a 503, mostly "busy", and were repeated.

This is what `./dev lab time` printed, in its first use on real machines. It takes the 30th of 60 hosts for "half", where the table above takes the 31st.

| | `real-bytes` | `full-count` |
| --- | --- | --- |
| the job, s | 540.0, and not ended | 246.6 |
| the limit, s | 87.5: 652.5 GiB at 68 Gbit/s, with up to 27 hosts sending, and a patch | 47.7: 775.0 GiB at 156 Gbit/s, with up to 2609 hosts sending, and a patch |
| the job over the limit | 6.17 | 5.17 |
| the same, with the longest outage of 24 s | 4.83 | 3.43 |
| hosts had begun to empty: half, 90%, last, s | 109.5, 307.0, 366.6 | 65.0, 97.2, 120.2 |
| were empty | 246.8, 439.8, 580.7 | 78.7, 120.2, 238.7 |
| were back | 252.6, 445.0, 586.3 | 85.5, 127.6, 245.0 |
| the tail, from 90% empty to the last | 140.9 s, 24% | 118.5 s, 50% |
| moves for each guest; aborted | 1.17; 44 of 782 | 1.12; 436 of 45105 |
| one move, s: median, slowest 1% | 10.29, 96.51 | 0.99, 19.62 |
| its Mbit/s while it copies: median, slowest 10% | 1342, 456 | 431, 52 |
| a guest's lost time, s: mean, worst | 0.030, 2.778 | 0.078, 2.211 |
| moves copying at once, mean | 13.2 | 172.2 |
| up to the 90%, hosts emptying at once | 15.1 | 744.6 |
| they were | 84% sending; 1% sending for a move that was aborted; 12% with a move prepared, and not released; 3% with no move ordered | 44% sending; 1% paused by a fault; 30% with a move prepared, and not released; 8% waiting for a destination to reserve; 17% with no move ordered |
| their machines' cores | 4% computing; 11% kernel; 19% stolen; 67% idle | 13% computing; 25% kernel; 21% stolen; 40% idle |

| last hosts | began, s | empty, s | GiB | aborted | Mbit/s | stolen | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-bytes`: r5h0 | 315.2 | 580.7 | 15.05 | 0 of 13 | 487 | 58% | a late start: 191.0 s |
| r2h0 | 244.2 | 575.2 | 15.05 | 0 of 13 | 391 | 60% | slower moves: 213.8 s |
| r7h0 | 350.5 | 484.1 | 15.05 | 0 of 13 | 975 | 39% | a late start: 226.2 s |
| r9h0 | 366.6 | 465.9 | 15.05 | 0 of 13 | 1312 | 14% | a late start: 242.4 s |
| r54h0 | 307.0 | 446.1 | 15.05 | 0 of 15 | 1034 | 20% | a late start: 182.8 s |
| `full-count`: r182h9 | 93.8 | 238.7 | 0.14 | 0 of 7 | 251 | 58% | with no move ordered: 137.0 s |
| r182h6 | 86.3 | 238.5 | 0.17 | 0 of 8 | 83 | 58% | with no move ordered: 130.9 s |
| r182h8 | 92.0 | 238.2 | 0.16 | 1 of 9 | 65 | 58% | with no move ordered: 107.8 s |
| r182h5 | 65.0 | 238.0 | 0.14 | 1 of 8 | 62 | 57% | with no move ordered: 131.9 s |
| r182h19 | 95.2 | 238.0 | 0.15 | 0 of 8 | 56 | 59% | with no move ordered: 108.1 s |

### The promises
**`full-count` passed.** All five promises held over 44,669 moves, and all 40,000 guests were replayed. The slowest of 45 resumes took 0.91 s. It had three false pauses, as before.

**`real-bytes` failed twice over.** The job had not ended at its limit of 540 s, and the checker called promise 2, on memory, broken. The other four held, and it had four false pauses, as before.
625 guests were replayed and were right. Five were called "stranded: the guest has not started", and **their memory was never checked**. The records show a bug in the lab:

| guest | its destination's share looked at it, s | its move then finished |
| --- | --- | --- |
| vm85 | 557.2 | 580.6 |
| vm542 | 557.9 | 571.2 |
| vm545 | 560.5 | 572.2 |
| vm602 | 560.6 | 575.0 |
| vm605 | 570.9 | 578.7 |

At the time limit the job goes on. `ShareRunner.run` waits only until its own hosts are idle, measures plain TCP for 15 s, and then takes stock. These five moves reached their destinations within that time.
The operator should stop the job at its limit, and every share should wait until the whole fleet is at rest. The lab now does both. The run was not repeated.

### Why the last ones were last
**In both runs the last hosts were on machines that lost about 60% of their cores,** and Ferry used a small part of what those could still send.

- **`full-count`.** Every host had begun by 120 s, against 180 before. But 45 of the last 60 were on two machines. The worse one sent 208 Mbit/s during the tail, and 1,190 by plain TCP afterwards.
  Its last rack had 13 to 15 hosts emptying, and only two moves leaving it at a time. Each of those took 3.1 s to copy, even for 6 MiB, against 0.24 s inside the rack. One that we read got 100 KB about every 60 ms.
  An uplink of unknown speed may carry one more move than it has served at the rate of the rack's best move. We infer that this stayed at two because the best moves were inside the rack, which here means inside one machine.
  So the rule takes a path that is slow for each move for one that is full, and never tries a third.
- **`real-bytes`.** The last five were all among the fullest hosts, and began at 244 to 367 s, since heavy hosts wait. The last two sent 391 and 487 Mbit/s, and 1,820 and 3,810 by plain TCP afterwards. None of their moves was aborted, where the first table's last host lost 8 of 19.

### What now stands in the way
1. **A move is slow where cores are stolen.** In `real-bytes` the median move of over 400 MB had 1,960 Mbit/s with under 15% stolen at its worse end, 1,390 with 15 to 30%, and 680 beyond that. Each class had about a third of the moves.
   [The trace](what-the-pacer-is-for.md#on-real-machines) points at the pacer. This makes both tails.
2. **The roll of `real-bytes` did not widen.** It emptied 14 to 17 hosts at once, where the limit counts on 27. [The forecast](width-of-a-roll.md#emptying-more-hosts) had said so, as the free room lies on about 16 hosts.
   The fleet sent about 15 Gbit/s, against 148 by plain TCP. Each source still sent about one move at a time, so it went at the speed of one pair of machines.
3. **A slow rack gets two moves at a time,** as above. Without its tail, `full-count` would have taken about 130 s.
4. **The first half of a roll is narrow.** `full-count` moved 55 Gbit/s until the cut, and about 100 once it hurried. Its hosts sent for only 44% of their time, and the controllers' machines were only about 40% idle.
5. **The faults still cost about 20 s in `full-count`.** The cut held all twelve cells for 14 s, and the rate fell from 66 to 6 Gbit/s. The election aborted 156 moves, and the rate halved.
6. **Most aborts of `real-bytes` are still for a quicker host:** 29 of 44. The election made 13.
## The third table, after trials of links and a transport that is steered by loss
*2027-01-10.* **The question,** written before the runs: with this design, how long does the main job take at full size beside its limit, and what now stands in the way?
[A model](width-of-a-link.md#hosts-links-slow-crossings-and-slow-hosts) predicts 85 s for `full-count` and 393 s for `real-bytes`. It has no faults and no limit of CPU, and 32 cores hold neither job.
