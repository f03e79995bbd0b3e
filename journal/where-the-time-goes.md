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
