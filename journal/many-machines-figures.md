# The first version's figures on many machines

*2027-01-04 and 05* They stood in docs/scale.md until [the whole load was run again](whole-load.md). `bench/scale_plots.py` of `3884011` drew the picture.

## 2,000 guests of 1 GiB in flight, on 160 machines
**The run failed: its job did not end in time.** 2,000 guests were in flight at once, and came through a partition and the death of
their leader. But two of the 80 sources were still sending after 780 s, when we had to give the machines back. The scenario allows 720 s.

Half of [the machines](#many-real-machines) each sent 25 guests at once to the other half, over links capped at 600 Mbit/s. The guests had seven
workloads, from idle to 8,000 accesses a second. About 90 s into the job some sources were cut off for 25 s, and 2 s before
the heal the leader's machine lost power. Each column is one run.

| | target | [16 machines](../scenarios/many-machines/real-size-16.json) | [160 machines](../scenarios/many-machines/real-size-160.json) |
| --- | --- | --- | --- |
| commit, and report | | [`c15e39b`](experiments/many-machines/real-size-16.json) | [`4b4527e`](experiments/many-machines/real-size-160.json) |
| most in flight, most paused | 2,000, 300 | 200, 50 | 2,000, 400 |
| guests verified | all | 200 | **1,971; 29 were still moving** |
| guests lost, or with a wrong page | 0 | 0 | 0 of those 1,971 |
| slowest resume, s | 10, aiming for 3 | 0.58 | 1.45 |
| a new leader after, s | | 2.0 | 3.2 |
| pauses that no fault explains | each explained | 0 | 16 |
| the job, s | | 624 | **over 780** |
| its throughput, of linear | 85% | | **under 80%** |
| the median source was empty after, s | | 426 | 485 (88% of linear) |
| all sources together from 150 to 330 s, Gbit/s | | 3.83 | 35.1 (92% of linear) |
| stall for each guest, s: mean, p99 | | 30, 143 | 42, 220 |
| median blackout and page fault, ms | | 6.8, 2.7 | 8.1, 3.9 |
| largest agent and controller, MiB | | 36, 37 | 38, 102 |

The report calls the 29 guests stranded, and promise 2 broken, because a guest that still lacks pages can't be replayed. A resume is timed from the
moment that the heal was asked for, and healing 160 machines itself took up to 1.8 s. The stalls are long because each guest was split for seven minutes on a 25th of a thin link.

**The slowest machines set the job's time.** These were virtual machines on shared hardware, and their kernels count the processor time that was
stolen from them. That count goes with a pair's time, with a correlation of 0.92 ([each pair](experiments/many-machines/real-size-160-pairs.csv)):

| processor seconds stolen from the pair | pairs | its source was empty after, s: median, range |
| --- | --- | --- |
| under 400 | 28 | 434, 392 to 513 |
| 400 to 800 | 33 | 488, 436 to 611 |
| 800 to 1,400 | 15 | 589, 471 to 729 |
| more | 4 | 665, 767, and the two that did not finish |

We did not measure plain TCP on those pairs, so we can't say how much of the loss is Ferry's. Probably some is, since the pacer takes a late
answer for a queue. The planner also sent all of a source's guests to one destination, so a slow machine held up 25 guests.

**The 16 false pauses** came in six bursts, on five pairs. In each, an urgent lane was late, the destination
[dialled a new connection](../docs/internals/paths.md), and that answered first. Each pause lasted about 10 ms or less. The guests' own records show that
in every burst several other guests on that host were waiting too, the longest for 0.12 to 0.98 s. So the delay was common to the pair. The lab's own
datagrams were never silent for 0.5 s at those moments, and it records no shorter gap. So we can't tell whether the path or the machines caused the delay.

## Many real machines
**Real:** every program, separate kernels and clocks, and faults done to whole machines from outside
([how](../tests/lab/README.md#on-many-machines)). Every guest that lived was replayed. **Not like a data centre:** these
were virtual machines of 8 cores and 32 GiB, joined by tunnels with round trips of 1 to 2 ms and an MTU of
60,000. Their speeds differ and vary: plain TCP carried 2.7 to 3.7 Gbit/s on fifteen
pairs, and 0.9 on the sixteenth. Each figure is from one run. The [reports](experiments/many-machines) name their commit
and their faults.

![Throughput, each pair's rate, and the full population](experiments/many-machines/machines.svg)

| | six machines | 300 paused | the full population |
| --- | --- | --- | --- |
| commit | `bca51cd` | `7466232` | `bca51cd` |
| machines | 6 | 32, and 3 for control | 32, and 3 for control |
| agents, guests | 12, 72 of 256 MiB | 32, 304 of 1 GiB | **6,000, 40,000** of 4 MiB |
| cap on each move, Mbit/s | 100 | 100 | 4 |
| job | evacuate half | evacuate half | patch all, in 12 cells |
| faults | two partitions (one of them one-way), a freeze, a power loss, a machine frozen and then destroyed | every source cut off for 25 s | about 580 hosts cut off for 25 s; power lost by the leader of four cells |
| time, s | 161 | 175 | 283 |
| most in flight, most paused | 12, 8 | 304, **304** | **2,000**, 102 |
| slowest resume, s | 0.53 | 0.53 | 0.59 |
| pauses that no fault explains | 0 | 1 | 0 |
| verified, lost | 36, 36 | 304, 0 | 40,000, 0 |
| verdict | passed | passed | passed |

The 36 lost guests ran on, or still needed pages from, the two machines whose memory was destroyed.
Each was reported within 10 s of that; for the destroyed one, after an operator declared its hosts dead.

The full population made 44,000 moves and patched each host once. The dead leader's cells were all led again
within about 5 s. The largest controller took 322 MiB, and an idle agent 0.1% of a core. The planner keeps a
guest in its rack if it can, and a rack was on one machine, so only about a third of the bytes crossed the
network. Its guests touch memory twice a second, so the report's blackouts, which begin at the last touch, mean little.

### Throughput against machines
Half of the machines each send 12 guests of 1 GiB to the other half, four at a time. Every run passed, with
no false pause. The three smaller sizes ran side by side, on machines of their own.

| machines | every link capped at 600 Mbit/s: Gbit/s | of linear | no cap: Gbit/s | each source was empty after, s: least, most | no cap, at `bca51cd`: Gbit/s |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.97 | 100% | 1.3 | 59, 161 | 1.2 |
| 8 | 1.93 | 100% | 2.3 | 45, 180 | 5.8 |
| 16 | 3.83 | 99% | 8.5 | 49, 97 | 12.6 |
| 32 | 6.39 | **82%** | 9.8 | 47, 169 | 12.0 |

The other columns are from `7466232`. **The target of 85% of linear is met to 16 machines, and missed at 32.** A job lasts as
long as its slowest pair. Under the cap, which makes the links alike, the median source of 32 took 192 s, as it did
among 4; but one took 258 s. Without the cap the sizes can't be compared, since the bad pair was among the 4 and the 32.
At `bca51cd` a source got 53 to 89% of what plain TCP carried on its pair. The last commit's runs were
slower, and an hour later; we don't know whether the machines or the change did that.

[many-machines.md](many-machines.md) lists the bottlenecks that these runs found. One is still there: the planner shares guests out by room, and not by
the speed that each path has shown, so the slowest pair sets the job's time.

## 2,000 in flight on one machine
These later figures also stood in scale.md. They were not measured again for 0.4.

**Real:** 200 agents, 2,000 guests, three controllers and their store, capped links, and faults on
packets. **Scaled down:** guests have 16 MiB, and host links 100 Mbit/s. One run of
[in-flight-2000](../scenarios/in-flight-2000.json) at `d8565fe`, which keeps all of the machine's 32 cores busy
([report](../docs/reports/scale/in-flight-2000.json)):

| | target | measured |
| --- | --- | --- |
| guests verified | all | 2,000 |
| most in flight, most paused | 2,000, 300 | 2,000, 403 |
| 520 resumes: median, slowest | 10 s, aiming for 3 | 0.33 s, 1.66 s |
| false pauses | 0 | **1** |
| job, and over what the links allow | 1.2 | 95 s, **1.21** |
| an idle agent: memory, share of a core | 20 MiB, almost none | 17.9 MiB, 0.3% at `7466232` |
| more memory for each of 20 migrations, on the worst host | 2 MiB | 0.5 MiB at `7466232` |

Memory is resident memory less guests' images, so it counts shared libraries in full. With 1 GiB guests,
in the runs above, the largest idle agent took **20.4 MiB**. Nineteen migrations at once added at
most **2.1 MiB** each, and four added up to **3.2 MiB** each: some buffers are made once, for the first.
