# Getting the controllers to 6,000 hosts

*2027-01-04*

The figures are in [scale.md](../docs/scale.md). The machine was shared throughout, so where two
versions are compared below they ran at the same time, side by side, on 1,500 hosts in three cells.

**The first run** finished 229 migrations a second, read in 2.9 s at p99, and never recovered from a
killed leader. Part of that was the benchmark's own. A hollow host took a repeated order for a new
migration and erased a running guest; all of a cell's hosts shook hands on one thread; and all our
processes shared one scheduling group, and so one small share of the machine.

**Handshakes.** Hosts went unreachable 19,772 times in one run, and a sixth of the profile was
cryptography. We read that as a loop: a thread busy with handshakes sends no heartbeats, its open
connections time out, and they all dial again. It was fixed together with the scheduling, so we can't
say which mattered more. Handshakes are now background work, which takes turns with other
work, newest first, since in a flood the oldest have been given up. At 24,000 hosts the fleet still
did not come up. We then accepted the whole backlog at once, set up TLS only when a socket's turn came,
and gave that work 20 ms a turn instead of one step. That did not bring it up either, on a busier machine,
so those three changes are reasoned and not shown to help.

**Where a cell's time goes.** The profile was led by string comparisons in `std::map` and by `malloc`.

| | controllers' cores: idle, busy | reads: p50, p99 ms |
| --- | --- | --- |
| maps and glibc | 0.74, 2.60 | 29, 123 |
| a hash index over the maps (commit 738cfb8, undone by df7e752) | 0.70, 2.55 | 28, 99 |
| that, and jemalloc preloaded | 0.64, 2.27 | 23, 97 |

We expected a quarter from the index and got a fiftieth, so it went. jemalloc's tenth did not seem worth
another dependency. Idle cost was wake-ups, which no function in the profile stood for: rounding periodic
timers to shared slots took it from 0.69 cores to 0.44.

**A failover that never ended** turned out to be a guest shown as `unknown` for a moment after its move,
when the source's word overtook the destination's report. In a busy fleet there was always one. Such a
guest is now `running`.

**Coming back after a cut.** In one run of the lab, the four hosts of a rack cut off for 40 s were in
service again 0.14 to 0.37 s after the heal, and those behind a 45 s switch reboot, which must also redo
ARP, after 0.10 to 0.85 s.

## The second round: 24,000 hosts
The targets were met only narrowly, and 24,000 hosts never connected. The machine was again shared, at
loads of 20 to 120, so only figures from one row of runs should be compared.

**A handshake cost ten times its arithmetic.** We suspected OpenSSL 3.0's decoding of certificates, and
that was 7% of the instructions. 85% was P-384, which this machine's `openssl.cnf` lists first and a
stock Debian does not. With that gone, decoding did matter, because it takes locks that all threads
share. From [handshakes.cc](experiments/handshakes.cc):

| | the server's CPU, ms | handshakes a second, both ends |
| --- | --- | --- |
| P-384 | 2.10 | 222 |
| X25519 | 0.57 | 691 |
| X25519, resumed | 0.52 | 1,359 |
| X25519, 8 threads | 1.58 | 1,680 |
| that, with a library context for each thread | 0.69 | 3,710 |

So Ferry names its own order of groups, and a controller has a context for each thread (f3f9545).
Resumption saves the server little, since the ticket holds the host's certificate and that is decoded
again; and after a failover the host calls a controller that it has no ticket from. We did not build
standing connections to every controller, which would spare a failover all handshakes but triple the idle cost.

**The collapse.** Every step of a handshake waited on the same pile, newest first, so in a flood one that was
half done was buried like any other. Those that we have answered now go first. In a cold start of 24,000
hosts, controllers let 46,866 calls time out untouched, and gave up on 17 that they had answered. All had
connected after 15 s.

An earlier run at that size took 58 s to fail over, and showed two more faults. Waiting calls could take half
of all descriptors even when known hosts held more than half; the controller then could not start the patch
command, and failed the job. And a fixed turn of 5 ms for handshakes is too rare on a saturated loop, so
a turn now lasts as long as the other work just did (3e4c5ce). With all three controllers on one core, 5,000
hosts connected in 35 and 38 s against 41 and 46 s before; but 3,000 took 12 and 15 s against 12 and 13,
and failed over in 8 and 10 s against 4 and 7. We kept it for the worse case, on thin evidence. It is no
cure for want of processor: at a load of 120, a failover of 24,000 had not ended after 60 s, and at 100 it took 12 s.

**Where a cell's time goes, again.** Reads took as much as reports and orders together, which we had not guessed:
a status looked up two hosts by name for each guest, and a job formatted a reason for every waiting guest
before it cut out a page. The first round's hash index had failed because a hash lookup misses the cache as
a tree does. Now a host holds its guests and migrations by address, and a guest its host (b105b37). The
simulator's traces of 2,000 seeds were the same, byte for byte, before and after. At 6,000 hosts the controllers
went from 10.4 cores to 6.0.

We did not skip unchanged reports. Verdicts rest on each report causing a fresh look at its guests, and
under load most reports do change. Nor did we change the allocator or the planner's pace:

| side by side | before | after |
| --- | --- | --- |
| jemalloc, 1,500 hosts: cores | 2.81 | 2.62 |
| and huge pages: cores, MiB | 2.81, 96 | 2.55, 185 |
| planning every 100 ms, not 385, in one cell of 2,000: moves a second; reads at p99, ms | 165; 128 | 182; 196 |

**Pages by names first.** Each cell used to send a whole page, of which the API kept a twelfth. Asking for
names first costs a second round, and gained less than we hoped. Medians in ms, side by side:

| | a job | 500 guests | 500 migrations |
| --- | --- | --- | --- |
| 12 cells of 350: one round, two | 30, 25 | 23, 21 | 24, 27 |
| 48 cells of 100: one round, two | 98, 44 | 42, 36 | 22, 29 |

It stayed at first, because it bounds the work of the API's one thread as cells are added. It was
[removed later](smaller-house.md), as it gains nothing at 12 cells.

**Why are 0.3's reads slower than 0.2's?** They took 35 to 38 ms at p99, against 30 to 33. We profiled both, on a machine too busy to time reads.
With 1,500 hosts in 3 cells the controllers used 1.78 and 1.79 cores against 1.72, while answering 9% and 18% more reads, and no function had grown by more than 0.4% of the samples.
With 2,400 hosts in 12 cells they used 2.86 against 3.05, with 16% fewer reads. The allocator takes about 15% in both versions, and turning off glibc's fast bins changed nothing.
So we found no one cause. We suspect the removal of that second round, since 12 full cells build twelve pages for each one that is read, but we have not shown it.

**All of it together,** one run each with the machine to ourselves. The earlier commit has its own light
hosts, which did not run the agent's code.

| | 3d6c364 | 1b0a7b9 (the worst of three, at 6,000) |
| --- | --- | --- |
| 6,000 hosts: controllers' cores, busy | 10.2 | 7.1 |
| reads at p99, ms | 59 | 27 |
| failover; an empty store, s | 4.0; 6.9 | 2.9; 3.4 |
| 24,000 hosts connect | not in 60 s | in 10 s |
| one cell of 2,000: moves a second; reads at p99, ms | 151; 432 | 181; 62 |
| its dry run, s | 0.32 | 0.52 |

The dry run of a large cell was slower, and we did not find out why.

## The third round: the store
At 24,000 hosts, reads took 271 ms at p99. A profile of the controllers at half that size was flat: a third was the kernel, and no function of ours reached 3%.
But etcd took 6 cores for about 1,200 writes a second, or 5 ms of processor each, and a read waits for its cell's pending write.

| at 12,000 hosts, on a busy machine | the store's cores |
| --- | --- |
| as it was | 6.0 |
| etcd on four threads, with less frequent garbage collection | 3.4 |
| one request for all the writes that a controller's cells have ready | 2.6 |

We kept the groups and the four threads. Each cell's transaction is nested in the group's with its own conditions, so fencing is unchanged.
At 24,000 hosts a write fell from 32 ms to 12, and the median read from 125 ms to 68 ([scale.md](../docs/scale.md)).

**We guessed that this would cure the tail too, and it did not.** Lists take two rounds to all 48 cells, and their p99 stayed at 170 to 340 ms, while a
read of one guest took 11 to 34 ms at the median. We think that the rest is waiting for a processor: the kernel shares the machine equally
among 48 processes of hollow hosts and three controllers. The next step is to measure with the hosts elsewhere. If lists are still
slow then, the second round need ask only the cells that have names on the page.

## The fourth round: 8,000 in flight, and a miss
We wanted 0.2's reads back at 6,000 hosts (30 to 38 ms at p99), and every target at 24,000 hosts with 8,000 moves in flight. **We got neither.** `cee7bf4b` has three changes:

- **Samples.** The cells first send every eighth name, without waiting for the store, and then only their items up to where the page will end. Unlike "names first" above, the
  first round is a hint, so it need not wait for a write or for the slowest cells. For a page of 500, 48 cells build about 600 to 1,000 items, and not 24,000.
- **Locks.** Every poll of every cell copied the fleet's whole set of patch locks, under one mutex. It now compares a pointer.
- **Erasures.** A cell erased its notes in a write of their own each second, and its next write waited for that. They now go with the next write.

[A patch](experiments/control-plane-switches.patch) switches each in a running fleet. Each row is one window of 6 s, in the order given, so **no gain is shown**: windows that are alike differ as much as the others.

| 6,000 hosts, before `cee7bf4b` | controllers' cores | reads: p50, p99, ms | p50 of 500 hosts, moves, guests |
| --- | --- | --- | --- |
| none of the three, while the roll was still widening | 6.5 | 17, 41 | 21, 22, 20 |
| only samples | 6.8 | 17, 60 | 22, 25, 23 |
| only locks | 7.1 | 21, 55 | 29, 32, 26 |

| 24,000 hosts at `62266f03`, with no checkpoints of the store | past handover | moves a second | a group's write: p50, p90, ms | reads: p50, p99, ms |
| --- | --- | --- | --- | --- |
| all three, while the roll was still widening | 5,066 | 532 | 7, 17 | 451, 1,062 |
| without samples | 7,705 | 434 | 10, 21 | 698, 1,198 |
| without locks | 7,740 | 677 | 5, 13 | 369, 856 |
| without erasures | 7,636 | 636 | 7, 16 | 645, 1,085 |
| a group waits 2 ms for the cells of the last one (not kept) | 7,772 | 636 | 5, 12 | 322, 775 |
| two groups at once (not kept) | 7,687 | 658 | 6, 14 | 449, 1,005 |
| all three, under the profiler | 7,699 | 635 | 6, 16 | 535, 963 |
| checkpoints without a rest | 7,644 | 636 | 16, 36 | 481, 1,151 |
| the same, sleeping 3 ms after each piece of the copy (not kept) | 7,651 | 633 | 10, 21 | 525, 991 |

**Our guess was wrong.** We took the wait for the store for the limit. The floor of a read is the write under way, the next one, and 6 ms to print and fetch a page: about 20 ms here, and that is the median at 6,000 hosts.
At 24,000 a group's write still takes only 5 to 10 ms, but a read of one host takes 100 to 400. The machine is full: the hollow hosts take 13 cores, the controllers 11.5 and the store 2.3.
No controller's thread is over 26% busy, yet some polls last 100 to 200 ms, so we think that they wait for a core. The next run should have `--host-cores 15`, or the hosts on another machine.

**Where a controller's time goes at that size,** as shares of its samples:

| | |
| --- | --- |
| system calls, of which writes to sockets are half | 20% |
| planning, of which laying out the cell is over half | 16% |
| judging reports | 11% |
| `make_texts_plain`, which walks each report by reflection | 9% |
| freeing reports | 7% |
| parsing them | 3.5% |

Checking and freeing a report cost over four times as much as parsing it, so those are the first things to cure. Both hosts of a move send a whole report five times a second.

**A checkpoint slows the store.** While members copy their databases, a write takes over twice as long, and the store uses 1.6 more cores. The copy goes through etcd's JSON gateway.
0.2 had no checkpoints, so this may be part of the slower tail at 6,000 hosts, but we have not shown that.

**The benchmark's own faults.** `--finish` halted, since its patch command raised a host's level at every run, and a new leader repeats a run whose end it has not seen. The documents demand a command that is safe to repeat,
so that was no bug of Ferry's. With such a command, 600 hosts were each patched once, with 46 repeated runs. Making 24,000 certificates took over three minutes, because one folder signs one at a time.

## The fifth round: machines of their own
**The question, written before any machine was borrowed.** Does the control plane meet its targets at 24,000 hosts with 8,000 moves in flight, and with a leader killed at the peak, when the hollow hosts
don't take its cores? And do reads then take 30 to 38 ms at p99 with 6,000 hosts? One machine of 32 cores was full, so it can't say. The least that can is eight machines of 8 cores: three for the controllers
and the store, four for the hollow hosts' 15 cores and their traffic, and one for the clients. Each size gets three runs, and all of them count.

**The method.** In [machines.py](../bench/control_plane/machines.py), each machine starts only its own processes, and publishes its counters for the others to read. The faults come from outside, and the clients time them by the machine that they hit.
It replaces `--host-cores`, which this round did not need. The moves in flight are listed about once a second until the leader dies, which adds a little load. The dead controller stays down.

**The answer to both is no.** [scale.md](../docs/scale.md#the-control-plane) has all six runs of `218cdb11`. With the runs between two machines they cost 37 core-hours, of which about 13 were idle after the last run.

| 24,000 hosts | moves a second | in flight at the kill | reads: p50, p99, ms | a write to the store, ms | failover, s | empty store, s | the controllers' machines: most busy, most stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, `62266f03`; 6 of 59 reads failed | 293 | 2,378 | 878, 2,880 | | 7.5 | 13.8 | a load of 85 |
| eight machines, run 1 | 486 | 7,952 | 311, 1,086 | 36 | 11.4 | 24 | 77%, 24% |
| run 2 | 380 | 6,292 | 250, 2,042 | 91 | 10.4 | 36 | 67%, 24% |
| run 3 | 539 | 7,966 | 267, 1,020 | 42 | 8.1 | 33 | 79%, 5% |

- **We were wrong to blame the hollow hosts alone.** In run 3 no machine was full on average, and reads still took ten times their target. The controllers need ten cores, so the cost of reports, above, is still the first thing to cure.
- **Sound hosts are called unreachable.** We kept only the last 6 MB of each log. Those show it 2,111, 9,373 and 315 times before the store was emptied, with 42, 8 and 44 aborted moves. In run 3 all came just after the election.
  In run 2, one machine of hollow hosts also lost 43% of its cores.
- **Relearning is slower than on one machine.** Cells went on changing leaders until the end, and hosts were called unreachable over 14,000 times in each run. We suspect that the first controller to start wins most cells,
  and that each cell which it hands on makes 500 hosts call again. That has not been shown.
- **At 6,000 hosts, reads follow the store.** Its writes took 19, 11 and 12 ms through the tunnels, and the median read took nearly three times that in each run.

## Figures of 0.2 and 0.3
These stood in scale.md, and came from `bench/control_plane/sweep.sh`, with 6,000 hosts under a ceiling of 2,000.
Four clients read the API meanwhile, in pages of 500. Then it kills a controller, and then every
controller with the store's disks. The [reports](../bench/control_plane/results) are from commit 1b0a7b9, on
32 cores with nothing else running. **Every target was met in all three runs:**

| | target | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| migrations finished a second | 500 | 598 | 595 | 597 |
| past handover at once: mean, most | | 1,828, 1,991 | 1,830, 1,992 | 1,831, 1,993 |
| dry run of 43,984 moves, slowest of three | 2 s | 0.15 s | 0.13 s | 0.15 s |
| API reads: p50, p99 | p99 100 ms | 7, 19 ms | 9, 23 ms | 11, 27 ms |
| a killed leader's four cells led again, and every host heard | 5 s | 2.0 s | 2.9 s | 2.3 s |
| its migrations that the new leaders lacked | 0 | 0 of 656 | 0 of 650 | 0 of 656 |
| the fleet relearned, from starting an empty store | 30 s | 2.8 s | 2.9 s | 3.4 s |
| largest controller | 1 GiB | 253 MiB | 248 MiB | 237 MiB |
| hosts patched exactly once, after the job was submitted again | all | all | all | all |
| cores for all three controllers: idle, busy | | 1.1, 5.9 | 1.1, 6.7 | 1.1, 7.1 |
| and for the store, busy | | 5.8 | 6.0 | 6.5 |

Version 0.3 (`0d501b2`) then took turns with 0.2, for three runs each, without finishing the roll. It still meets the timed targets, but is a little slower: 584 to 594 migrations a second against 595 to 597,
reads of 35 to 38 ms at p99 against 30 to 33, and 5.6 to 5.9 busy cores against 5.2 to 5.4. Failover (2.0 to 2.6 s), relearning (2.7 to 3.4 s) and memory (266 to 296 MiB) are about the same.

The ceiling allows at most 667 a second. With moves of 0.5 s, 2,710 finished a second, and reads took
126 ms at p99. **Controllers need their cores.** In slightly earlier builds, with other work holding the
machine at a load of 50, reads took 142 ms; at 90, when the controllers got four cores, they took 1.2 s,
a failover took 7 s, and 463 moves finished a second.

![Cost against hosts](../bench/control_plane/results/cost.svg)

**More cells, and larger ones.** Memory and idle cost grow in step with hosts. One cell has one thread, which nearly copes with all 6,000.
[These reports](../docs/reports/control-plane) are from commit cac2e55, one run each, on 32 cores with nothing else running.

| | target | 6,000 hosts, 12 cells | 6,000 hosts, one cell | 24,000 hosts, 48 cells |
| --- | --- | --- | --- | --- |
| migrations finished a second | 500 | 598 | **489** | 649 |
| API reads at p99, ms | 100 | 32 | **149** | **115** |
| dry run, s | 2 | 0.12 | 0.68 | 0.50 |
| failover, s | 5 | 2.0 | 3.9 | 3.5 |
| the fleet relearned from an empty store, s | 30 | 3.1 | 4.2 | 9.0 |
| largest controller, MiB | 1,024 | 296 | 401 | 719 |
| busiest controller thread | | 20% | 84% | 18% |

**One cell misses two targets,** with its leader's thread 84% busy and the hollow hosts' busiest thread 88%. An earlier run, at 60f0b1a, met both (515 and 93 ms),
but its report was not kept. Use cells of 500 hosts.

**24,000 hosts miss the target for reads.** In three runs on another machine they took 244 ms, and a failover missed too, at 5.2 s. Every read asks every cell, and waits for that cell's pending write; and the hollow hosts take 10 of the machine's cores.

## The bottlenecks, in the order in which they appeared
1. Handshakes could silence the open connections on the same thread, and so cause more handshakes.
2. Every read of a job listed all 40,000 waiting guests. It now takes a `limit`.
3. A cell of 500 hosts planned every 20 ms, with reads waiting behind it. It now plans every 100 ms.
4. Every connection's heartbeat woke its thread separately. Shared wake-ups cut idle cost by a third.
5. 24,000 hosts never connected. This machine's OpenSSL prefers P-384, which made a handshake four times
   as costly; threads queued for OpenSSL's locks; and half-done handshakes were buried under new ones.
   They now connect in 10 s.
6. Calls that waited for a handshake used up the descriptors, and the patch command could not start.
7. A leader looked up every guest, host and migration by name, many times over. It now holds their addresses.
8. Each cell sent a whole page for every page that was read. They are now asked for names first.
9. A status counted every guest, and each report was judged in full. Counts are now kept up to date, and only what
   a report changes is judged.
10. Still there: every read asks every cell, and waits for that cell's pending write; each plan lays out the whole cell;
   and every host's silence is looked at every 100 ms. A controller that is short of processor recovers slowly: on a
   machine at a load of 120, a failover of 24,000 hosts had not ended after a minute.

## The first try at an hour
This was `bench.control_plane.hour` with its defaults, at `202b616e`, on a very busy machine. [scale.md](../docs/scale.md#memory-under-elections-and-jobs) has a smaller fleet that lasted the hour.

| about so many minutes in | 2 | 6 | 10 | 19 | 28 | 36 |
| --- | --- | --- | --- | --- | --- | --- |
| jobs ended | 159 | 519 | 814 | 1,264 | 1,747 | 2,170 |
| moves ended, thousands | 16 | 55 | 89 | 142 | 199 | 250 |
| resident MiB | 188 | 380 | 412 | 424 | 430 | 434 |

**The hour was not finished.** After 37 minutes, other work starved the store, and no job could be submitted for a minute. Memory was then still rising by about 0.5 MiB a minute.

## The sixth round: six controllers
*2027-01-10.* **The question, written before any machine was borrowed.** With 24,000 hosts in a roll, do reads take 100 ms at p99, does a failover take 5 s, and is no sound host called unreachable?
Do six controllers do better than three? One machine of 32 cores is full at this size. Six controllers need six machines, and the hollow hosts get six more, since four were starved at times in the fifth round.

**All three goals are missed, but six controllers do much better than three.** Three never recovered from the loss of one, in three runs of three.

**The method.** [six_controllers.py](experiments/six-controllers.patch) is the fifth round's benchmark, at `88c6afd7`, with 48 cells and 8,000 moves in flight. Each controller had a machine of 8 cores, and the first three also had a member of the store.
The second controller was killed 51 s into the roll, and the benchmark waited 60 s for a fleet with no unreachable host. The store was not emptied. Reads were timed for 15 s, so a p99 rests on 43 to 197 of them.
[Another script](experiments/six-controllers.patch) counts the logs' events. These machines reach each other through tunnels that use their cores, and some lost over half of their time to their hypervisors.

The table has every run, in order. Unreachable hosts are counted as events, from the roll's submission on.

| controllers | reads: p50, p99, ms | a write to the store, ms | moves a second | failover, s | its cells were led again, s | unreachable: before, after the kill | most stolen: controllers, hosts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **goal** | p99 100 | | 500 | 5 | | none | |
| 6; 8 reads failed | 1,485, 2,657 | 396 | 243 | no figure | 10 to 20 | 367, 1,115 | 57%, 47% |
| 3 | 819, 2,009 | 141 | 411 | **not in 60** | 9 to 17 | 85, 50,566 | 28%, 28% |
| 6, with idle loops | 516, 1,319 | 117 | 435 | 10.2 | 6.6 to 9.5 | 0, 0 | 39%, 17% |
| 3, of `3ba5b251` | 1,119, 2,312 | 159 | 356 | **not in 60** | 9 to 13 | 298, 51,275 | 11%, 53% |
| 6 | 251, 834 | 104 | 434 | 24.3 | 4.3 to 5.6 | 4,381, 6,558 | 21%, 58% |
| 6, with polling | 285, 505 | 96 | 482 | 6.1 | 4.9 to 5.7 | 4,482, 0 | 18%, 11% |
| 3 | 651, 1,553 | 131 | 397 | **not in 60** | 8 to 12 | 505, 48,483 | 8%, 48% |
| 6 | 399, 1,521 | 90 | 469 | 9.0 | 4.7 to 7.9 | 2, 0 | 31%, 36% |

Two runs kept their cores from sleeping, to lose less time in waking: one by loops of the lowest priority, and one by the kernel's `haltpoll`. These machines come with polling off, so we turned it off again.
After the first run the store moved to quieter machines, and after the fourth two noisy ones were exchanged. The first run's clients gave up, and their error was not kept.
No new leader lacked a move, in the four failovers that ended. With six controllers, 23 to 95 moves were aborted after the kill, and with three 172 to 325.

### What stands in the way
- **Three controllers of 8 cores are full before the kill.** Their machines were 64 to 92% busy. A controller's threads ran on 3 to 4 cores, and 13 to 18 more of them stood in line for one, on average.
  The two that were left then called over 23,000 of the 24,000 hosts unreachable, in waves that had not ended after a minute. The controllers of `3ba5b251` did the same here, so this is no regression. The fifth round's machines did recover, and we don't know why these did not.
- **Twice the controllers need 1.4 times the cores:** 17 against 11 to 12, for up to a fifth more moves. They also have 2 to 11 threads in line, though no thread runs for more than 22% of the time. So their work probably comes in bursts. Hosts' timers share slots, which may be why.
- **A read waits for two writes, and a write took 90 to 160 ms after the first run.** In the better runs one host was read in 160 to 210 ms, and a list, which waits for all 48 cells, in 310 or more. Each cell wrote about ten times a second, so it was always writing.
  A bare write to the same store took 11 to 60 ms at the median meanwhile, and its syncs 1 to 4. So most of that time is in the controller's groups and threads, or in the size of its writes, which came to 8,000 keys a second. Reads can't reach 100 ms while they wait for such writes.
- **A failover is spent before the new leader begins.** A death is to be noticed after 1.6 s, but the first cell was led again only after 4.3 s or more. With six, its hosts were then mostly heard within a second. We did not split that time between the election, the look at the patch locks and the loading of the records.
- **With six, the unreachable hosts were mostly on starved machines.** In the fifth run, 91% were of the machine of hollow hosts that lost 58% of its time. In the sixth, nearly all were of one machine, which lost about half of its time just then, before reads were timed. So these runs can't show that goal met or missed by Ferry alone.
- **The profile is still flat.** No function of Ferry's has over 2%. Laying out a cell for the planner leads, and libc and protobuf have a third between them.
