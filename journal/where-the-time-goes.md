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
[A model](experiments/large-rolls.patch) predicts 85 s for `full-count` and 393 s for `real-bytes`. It has no faults and no limit of CPU, and 32 cores hold neither job.

**`full-count` took 127 s instead of 247, and `real-bytes` 446 s instead of 587. Both passed, but the guests of `real-bytes` lost more time.**
Each ran once, with the second table's faults, on other machines of the same kind. The guests were created through the API. A model that had not written the code made the runs.

The programs were 0.5 with two changes that were **not yet merged**: "Give hosts' links more pre-copies by trial, and keep rolls to their racks", and the first version of "Steer a whole guest's move by loss", which was slow on lossy links.
The second table also lacked 0.5's trials of uplinks, its new passes, and prepared moves that outlast an election. These runs can't tell each change's own gain.

| as `./dev lab time` counts | `real-bytes`: second table | now | `full-count`: second table | now | goal |
| --- | --- | --- | --- | --- | --- |
| **the job, s** | 587 | **446** | 247 | **127** | twice the limit; 99 |
| the lab's limit, s | 88 | 86 | 48 | 52 | |
| **the limit as [recounted](#the-limits-recounted), s** | 160 | **157** | | **34** | |
| the job over the lab's limit; over that one | 6.7; 3.7 | 5.2; **2.8** | 5.2 | 2.4; **3.7** | 2 |
| hosts had begun to empty: half, 90%, last, s | 110, 307, 367 | 93, 270, 295 | 65, 97, 120 | 38, 83, 117 | |
| were empty | 247, 440, 581 | 206, 343, 441 | 79, 120, 239 | 41, 90, 119 | |
| were back | 253, 445, 586 | 213, 349, 446 | 86, 128, 245 | 48, 97, 125 | |
| the tail | 141 s, 24% | 97 s, 22% | 119 s, 50% | 29 s, 24% | 15% in `full-count` |
| moves for each guest; aborted | 1.17; 5.6% | 1.16; 0.3% | 1.12; 1.0% | 1.10; 0.1% | no more; 2% |
| one move, s: median, slowest 1% | 10.3, 97 | 12.7, 172 | 0.99, 20 | 0.50, 25 | |
| its Mbit/s while it copies: median, slowest 10% | 1,342, 456 | 1,302, 534 | 431, 52 | 2,188, 489 | |
| **lost time, s: mean, slowest 1%, worst** | 0.030, 0.12, 2.8 | **0.056, 0.44, 13.0** | 0.078, 0.29, 2.2 | 0.072, 0.27, 0.71 | no more |
| moves copying at once, mean | 13.2 | 16.5 | 172 | 69 | |
| up to the 90%, hosts emptying at once | 15.1 | 14.2 | 745 | 340 | |
| they were sending | 85% | 87% | 44% | 24% | |
| had a move prepared, and not released | 12% | 12% | 30% | 32% | |
| waited for a destination to reserve | 0% | 0% | 8% | 27% | |
| had no move ordered | 3% | 1% | 17% | 15% | |
| their cores: computing, kernel, disk, idle | 4, 11, 0, 67% | 4, 11, 0, 68% | 13, 25, 0, 40% | 12, 23, 1, 45% | |
| **stolen: all machines; the worst** | 19%; about 60% | 17%; 57% | 21%; about 60% | 19%; 48% | |
| the five promises | one unchecked | held | held | held | |

Every guest was replayed. `real-bytes` had four false pauses, of 0.03 s at most, and `full-count` none. Creating the 40,000 guests took 171 s.

### The limits, recounted
**`real-bytes`: the lab's 86 s can't be reached, as it leaves out the receivers.** There are always 285 GiB free, and every host ties up some of that for a least time:

| while a host | it keeps free, on average | in all, at plain TCP's mean of 2,521 Mbit/s |
| --- | --- | --- |
| sends its load | 16 GiB less half of that load | 78 s of all the free room |
| is patched, for 5 s | 16 GiB | 17 s |
| is filled again from empty | 8 GiB or more | 62 s |

That is 157 s. It still leaves out the faults, the room on hosts that wait, and the 109 GiB that moved twice. In the run, 15 hosts or so emptied while as many received.
The model's 237 s is what today's planner would take on such links, and no limit. The run agrees with it: a sending host had 1,428 Mbit/s, and 446 s scaled to 2,521 is 253 s.
Plain TCP was measured with every machine sending to about eight others and receiving too, so a machine that only sends may be quicker.

**`full-count`: the lab's 52 s is no limit either,** since 85% of the bytes never left their machine. The job cost a machine 149 core-seconds beyond its idle load, and 5.1 of its cores were neither stolen nor so used. That is 29 s, and a patch follows.
It counts today's cost of a move in CPU. The patches alone need 20 s. A hold for the length of the cut adds 25 s to any of these, which makes the ratio 2.1.

### `full-count`: each rack is a chain of waves
Only 10% of the moves crossed racks, against 39% before. So a rack goes at its own pace, from two hosts in its first wave. We followed each rack back from its last host, to the host whose return came last before that one began, and so on.

| seconds along that chain | the mean rack | the last 15 racks |
| --- | --- | --- |
| (waves) | (5.9) | (6.5) |
| patches | 28 | 32 |
| the hold, while 15 of the 300 racks were cut off | 24 | 25 |
| emptying, with no move copying | 17 | 29 |
| safe to reboot, until the lab's operator began the patch | 13 | 14 |
| from the start, or a host's return, until the next host began | 8 | 11 |
| **copying** | **6** | **10** |
| in all | 96 | 120 |

- **The cut stopped everything.** All twelve cells were held from 51 to 76 s, and the rate fell from 152 Gbit/s to nothing. The election stopped them again for 5 s. Without those the job takes about 97 s, where the model said 85.
- **A move mostly waits for its leader.** The median move inside a rack was prepared after 0.34 s and copied for 0.05 s, and its leader recorded its end 0.15 s later. A host had about two under way.
  No leader's thread ran for over 23% of the time. We infer that each step waits for two writes to the store, which were not timed.
- **The last three hosts began at 115 to 117 s, and took 2 s.** They had waited for room in their own rack, in its eighth wave. At 100 s, 64 hosts with 9 GiB had not begun, while patched hosts had 256 GiB free.
  Leaving the rack was little better: after the cut, hosts that mostly did so took 8 s at the median and 27 s at the slowest tenth, and the last was empty at 115 s.
  Racks on machines that lost over 30% of their cores ended 13 s later than those that lost under 15%.

### `real-bytes`: each pair of machines is the bottleneck
The busiest thread of a sending agent ran for 7% of the time, and hardly a packet was resent. This is a source's rate in first passes, over that of its own lone moves. It is the median of the sources, and no controlled trial.

| the source sent | share of those seconds | its rate |
| --- | --- | --- |
| one move | 57% | 1, which is 0.60 of its plain TCP |
| two, to the same destination | 9% | **1.06** |
| two, to two | 22% | **1.54** |
| three, to three | 3% | 1.87 |
| four, to four | 2% | 2.42 |
| three or four, with a destination repeated | 7% | 1.3 to 1.6 |

This may be a property of the tunnels, so a real network may differ. Theft still sets a move's rate, as before the new transport: the median had 2,040 Mbit/s with under 15% stolen at its worse end, 1,410 with 15 to 30%, and 660 beyond. The second table had 1,960, 1,390 and 680.

**A prepared move is tied to its destination.** 108 moves waited for over 30 s, and such moves held 29 GiB on average, a tenth of all room.
Emptying hosts sent nothing for 682 host-seconds. For 580 of those, each of their destinations was receiving another guest, and for 235 an idle patched host had room.

| last hosts | began, s | empty, s | Mbit/s | stolen | why |
| --- | --- | --- | --- | --- | --- |
| r9h0 | 86 | 441 | 365 | 64% | The slowest machine, though it began early. Plain TCP had 1,337 to nine peers, at about 150 each. One busy guest took 273 s, the last 70 of them alone |
| r5h0 | 295 | 433 | 943 | 26% | It was the last to begin. Its busy guest then took 93 s to a slow destination, and other moves waited for that |
| r44h0 | 263 | 399 | 1,244 | 36% | Its last guest was prepared on that same destination from 305 s, and left at 389. For the last 27 s of that, 50 patched hosts were idle |

The fourth from last was empty at 358 s.

### Lost time rose in `real-bytes`
- **One guest lost 13.0 s, with no fault.** It was r9h0's busy guest of 4 GiB. Its passes left 188,000, 84,000 and 49,000 pages. The fourth ran at 117 Mbit/s, half the rate of the second, while the guest wrote about 94. It was then handed over split, for 15.5 s.
  It had its source's link to itself by then. We infer that [the rule of handover](../src/core/migration/handover_rule.cc) took a wavering rate for the usual one, and so did not wait. That rule is 0.5's, but the rate was the new transport's. No vCPU was blocked for over 0.52 s in a row.
- **Without each run's worst guest, the mean still rose from 25 to 36 ms.** 40 moves were split, against 11, and the mean blackout was 21 ms, against 14.
  The median stall was 9, 11, 15 and 18 ms with one to four moves on a link at the handover, and the slowest tenth had 28, 55, 257 and 163 ms. So sharing is the suspect, though slow machines also get more moves.

**So the trials of hosts' links don't yet meet the rule that lost time must not rise.**

### The product's own table
`ferry job time` agrees with the lab. In `real-bytes` each phase is within 0.3 s, and in `full-count` it is 0.7 to 1.4 s earlier, probably as it counts from the job's creation. Both name the same last five hosts, with the same causes, and have the same tail.
They differ in what emptying hosts of `full-count` did. The product shows the hold, at 22%, which the lab counts as other waits, so the product is the better guide. Both call the leader's round trips "waiting for a destination to reserve", which points an operator at the wrong machine.
It counts 44 aborted moves where the lab has 37, since seven never reached their source.

### What now stands in the way
The gains are estimates from these records. They overlap, and none has been tried.

| job | change | gain, s |
| --- | --- | --- |
| `real-bytes` | Send to several distinct destinations at all times, and never two moves to one. Lost time must be mended first | up to 75 with two each, and 140 at plain TCP's rate |
| | Shorten the last three hosts: give a busy guest a quick destination and an early start, and keep others off its pair only | up to 83 |
| | Move a waiting prepared move to an idle destination, and prepare fewer | 15, and about 30 more from the room |
| `full-count` | Don't hold racks that an outage has not hit. That is a safeguard, so it stays | 25 |
| | Prepare all of a host's guests in one round, and let the source start each after the last | 13 |
| | Have the lab's operator patch at once. That is no gain of Ferry's | 13 |
| | Begin with three hosts in each rack, which costs 0.05 more moves for each guest | about 12 |
| | Go on while another cell elects a leader. That is a safeguard too | 5 |
| | End the wait for a rack's own room once the cell has plenty | 3, unless moves between racks get quicker |

## The fourth table, after the later changes to links
*2027-01-10.* **The questions,** written before the runs. On twelve machines: which of the changes to hosts' links raise or lower a guest's lost time? On one machine no pair of hosts is a bottleneck, so no trial succeeds there.
At full size: do the changes that followed the third table bring lost time back to the second's, and what do the two jobs then take?

**`full-count` took 119 s and passed. `real-bytes` failed, since it took 541 s and may take 540, but its guests lost half the time that they did in the second table.**
[The runs on twelve machines](width-of-a-link.md#what-was-kept) came first. So these programs keep a roll to its racks and begin slow hosts early, and have no trials of hosts' links.
`full-count` still had the transport that was steered by loss. `real-bytes` did not, as that had been taken out meanwhile. Each ran once, with the second table's faults, and with guests that were created through the API.
These machines had fewer of their cores stolen than those of the earlier tables, which may explain some or all of the gain in `real-bytes`.

| as `./dev lab time` counts | `real-bytes`: second table | third | now | `full-count`: second table | third | now | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **the job, s** | 587 | 446 | **541** | 247 | 127 | **119** | twice the limit; 99 |
| the lab's limit, s | 88 | 86 | 78 | 48 | 52 | 41 | |
| the job over [the recounted limits](#the-limits-recounted), of 157 and 34 s | 3.7 | 2.8 | **3.4** | | 3.7 | **3.5** | 2 |
| hosts had begun to empty: half, 90%, last, s | 110, 307, 367 | 93, 270, 295 | 104, 353, 405 | 65, 97, 120 | 38, 83, 117 | 32, 76, 105 | |
| were empty | 247, 440, 581 | 206, 343, 441 | 270, 454, 536 | 79, 120, 239 | 41, 90, 119 | 35, 79, 111 | |
| were back | 253, 445, 586 | 213, 349, 446 | 276, 460, 541 | 86, 128, 245 | 48, 97, 125 | 42, 87, 117 | |
| the tail | 24% | 22% | 82 s, 15% | 50% | 24% | 32 s, **28%** | 15% in `full-count` |
| moves for each guest; aborted | 1.17; 5.6% | 1.16; 0.3% | 1.16; **2.9%** | 1.12; 1.0% | 1.10; 0.1% | 1.10; 2 of 43,970 | no more; 2% |
| one move, s: median, slowest 1% | 10.3, 97 | 12.7, 172 | 13.1, 82 | 0.99, 20 | 0.50, 25 | 0.36, 3.2 | |
| its Mbit/s while it copies: median, slowest 10% | 1,342, 456 | 1,302, 534 | 946, 534 | 431, 52 | 2,188, 489 | 3,477, 924 | |
| **lost time, s: mean, slowest 1%, worst** | 0.030, 0.12, 2.8 | 0.056, 0.44, 13.0 | **0.016, 0.10, 0.49** | 0.078, 0.29, 2.2 | 0.072, 0.27, 0.71 | **0.070, 0.27, 0.62** | no more |
| moves copying at once, mean | 13.2 | 16.5 | 13.4 | 172 | 69 | 38 | |
| up to the 90%, hosts emptying at once | 15.1 | 14.2 | 14.9 | 745 | 340 | 230 | |
| they were sending | 85% | 87% | 86% | 44% | 24% | 20% | |
| had a move prepared, and not released | 12% | 12% | 11% | 30% | 32% | 27% | |
| waited for a destination to reserve, or for the leader | 0% | 0% | 0% | 8% | 27% | 41% | |
| had no move ordered | 3% | 1% | 3% | 17% | 15% | 12% | |
| their cores: computing, kernel, disk, idle | 4, 11, 0, 67% | 4, 11, 0, 68% | 3, 8, 0, 79% | 13, 25, 0, 40% | 12, 23, 1, 45% | 11, 21, 1, 56% | |
| stolen | 19% | 17% | **10%** | 21% | 19% | **11%** | |
| the five promises | one unchecked | held | held | held | held | held | |

Every guest was replayed, and neither run had a false pause. Neither fault caught a split guest, so no resume was timed. The recounted limits are the third table's, and were not counted again for these machines.

### Why the last ones were last
- **`full-count`.** The last five hosts were of one rack, on a machine that lost 56 to 58% of its cores. They began at 78 to 82 s, just after the cut's hold, and took about 30 s each.
- **`real-bytes`.** The last five were all among the fullest hosts, and began at 276 to 405 s. The last sent 954 Mbit/s, with 39% of its cores stolen. Its patch ended 1.4 s after the limit. All 22 aborts were for a quicker host.

### What now stands in the way
| job | what | the measurement |
| --- | --- | --- |
| `real-bytes` | Each source sends about one move, at well under plain TCP's rate | The median move had 946 Mbit/s, a machine 2,781 by plain TCP, and the cores were 79% idle. The third table had more moves at once and another transport, and was quicker, at a cost in lost time |
| | The free room lets only 15 hosts empty at once | 14.9 did, as in every table |
| `full-count` | The hold during the cut, which is a safeguard | It lasts 25 s, and the goal is missed by 20. With no faults, a fifth of this fleet took 64 s |
| | Round trips through the leader | Emptying hosts sent for a fifth of their time. [Overlapping brief moves](width-of-a-link.md#what-was-kept) gained nothing |
| | One slow machine | Its rack made the tail |
| both | [The guard against slow firmware](bugs/rolls-uneven-speed-halts-a-roll.md) | The lab turns it off. In the model it halts many such rolls of sound firmware |

**The other goals.** The full cell's forecast is 13.6 hours, against a goal of 14, and 26.9 at 97% full. `weekend.json` takes 38.9 hours with these changes and without, since its window sets the pace.
A roll of 30 hosts that are 90% full took 147 s in one run on an overloaded machine. It took [130 s on a quiet one](width-of-a-roll.md#on-a-quiet-machine) before these changes, and its goal is 143.
`main-job` was not timed again at its own size. Its 16 hosts are no large roll, so we expect it to stay at about 77 s, against a goal of 55. At a quarter of its sizes and rates it took 76 s, in one run.

### Why one move is slower than plain TCP
**The question, written before the run.** Which rule of the pacer holds one move of `real-bytes` at a third of plain TCP's rate, with idle cores? It needs two real machines, and a third for the operator.

**The gap comes with a destination that keeps losing its cores, and then the pace is what holds the move.** Eight such guests moved one at a time, at `88c6afd7`. The agent logs nothing about its pacer, so [the kernel traced its rounds](experiments/pacer_rounds.py), and `ss` read its lanes.
A first run on the quiet pair had its probes in the wrong places, and is left out. It took 36 s, and the next 27.

| | a quiet pair | a destination that lost 23 to 46% of its time |
| --- | --- | --- |
| each move, Mbit/s | 1,984 to 3,094; median 2,708 | six at 593 to 716, and two at about 1,800 |
| plain TCP on 16 streams, just after the job | 2,782 | 2,051 |
| the pace, at the median | 3,658 | 888 |
| looks at which a lane had bytes that it had not sent | 96% | 97% |
| rounds that were left to TCP | none | none |
| the time in rounds that yielded (rule 2) | 27% | 23% |
| the queue in those, and its target, ms | 3.7, 2.6 | 9.1, 4.0 |
| the queue in the other rounds, and its target | 2.3, 2.7 | 7.6, 5.1 |
| rounds that saw a loss (rule 4) | 1.8% | 3.5% |

- **Part of the gap is the machine.** Plain TCP is timed only after a job. In a third run it was also tried four times during the moves, on the noisy pair, and got 1,213 to 1,428. The four moves after those tries got 943 to 1,819, so the pair itself varies widely.
- **The rest is probably rule 2.** A destination that stands still lengthens the round trip, and the pacer takes that for its own queue. It yielded about ten times a second. By the code, each yield cuts the rate by up to a tenth, and the next step up to a quarter.
  The allowance for standstills counts only a pace that went unused, with no longer round trip to explain it.
- **Rule 4 is not ruled out.** Its window is cut at each loss, and lifts quickly only while the queue is short: in 57% of the quiet pair's rounds, and 18% of the other's. The trace does not have that window.
