# A whole guest's move is not steered by loss

*2027-01-10*

**The problem.** On real machines whose cores are stolen, the pacer had [0.13 to 0.3 of plain TCP's rate](where-the-time-goes.md#what-now-stands-in-the-way), which made the main job's tail. A stall lengthens the round trip, and the pacer takes that for a queue of its own.
A short queue helps only a split guest, and nearly every guest is whole. But [one lane of TCP](what-the-pacer-is-for.md#on-real-machines) got only 0.55 there, and four lanes would take four flows' share from tenants.

**The design.** While no guest is split at either host, a move runs under Reno on several lanes, with large fetches, and the lanes share one window. Nothing could be deleted, since split guests, capped moves and crowds still need the pacer's other rules.

**The choice.** It was [taken out](#why-it-was-taken-out), and is kept as [a patch](experiments/steering-by-loss.patch), together with its stricter rule for lossy links. The changes for [far paths and deep queues](#far-paths-and-deep-queues) stayed in.
In the older sections below, "kept" means the variant that was chosen for that patch.

[The patch](experiments/precopy-by-loss.patch) has each design as a switch, and [transport_trials.py](experiments/transport_trials.py) has the scenes.
Figures are from 32 quiet AMD EPYC cores without AVX-512, unless they say otherwise. Each number is one run.

## Why it was taken out
"A short queue helps only a split guest" was wrong. A whole guest stands still for its last pages and its state, and those wait in whatever queue its neighbours have filled, or are dropped by it.
No earlier scene had several hosts on one full uplink, which is what a roll has.

Four hosts of 400 Mbit/s were emptied over one uplink of 600, each of two guests of 96 MiB and two of 48. They wrote a quarter of 1,000 and 500 accesses a second. The two sets of programs differed only in whether a move may steer by loss.
They ran side by side, three times each, on a machine at a load of 90 to 180.

| the uplink's queue | steering | mean lost time, ms | the worst guest's, ms | split, of 16 | the job, s |
| --- | --- | --- | --- | --- | --- |
| 5 ms | by the queue | 13, 11, 7 | 67, 19, 15 | 0, 0, 0 | 20.3, 17.5, 17.6 |
| 5 ms | by loss | 53, 62, 86 | 274, 275, 369 | 1, 4, 4 | 20.7, 18.5, 17.8 |
| 50 ms | by the queue | 13, 13, 17 | 86, 32, 78 | 0, 0, 0 | 19.8, 18.3, 17.9 |
| 50 ms | by loss | 108, 102, 92 | 198, 200, 190 | 0, 0, 0 | 18.8, 17.7, 17.8 |

So guests lost six or seven times as much, and the job was no shorter. That fits the rise at full size, from 30 to 56 ms and from 11 split moves to 40, though it does not prove that this design caused it.
A host could yield for its own handovers, but it can't know of its neighbours'. Steering by loss only where the host's own link is the narrowest would need the queue's measure, which is the pacer again.

Its gains are given up with it: a third of the job's time where many cores are stolen, a sixth of the CPU on slow links, and a fifth of the time at 10 to 48 ms.

## On real machines
**The question,** written before the runs. Does a pre-copy on four lanes of TCP reach 0.8 of plain TCP's rate where cores are stolen, and does it still if the four share one window, as they must beside tenants?
One machine can't say: its lab has no path that limits each flow by itself, and its stolen cores don't lengthen the round trip.

**The method** was [the last trial's](what-the-pacer-is-for.md#on-real-machines): four of eight machines are emptied onto the others, each of three guests of 1 GiB. Their hypervisors stole up to half of an end's cores, and more in the later runs.
In the second table, real-time processes also took half of each source's cores, for up to 20 ms at a time. Only the first three designs took turns with each other. The others ran later, and so met more theft.

| as the machines were | switches | the job, s | a pair's rate over plain TCP's: median (pairs) | mean lost time, ms |
| --- | --- | --- | --- | --- |
| the pacer | `MODE=0` | 14.5, 16.1, 17.9 | 0.85 (12) | 8, 9, 9 |
| four free lanes | `MODE=2` | 13.0, 13.7, 16.7 | 1.04 (13) | 12, 13, 16 |
| one window | `HEAD=1` | 22.4, 15.1, 16.7; later 19.3, 20.2 | 0.88 (12); 0.90 (9) | 15, 9, 11; 13, 14 |
| two free lanes | `MODE=2,LANES=2` | 18.7, 15.6 | 0.99 (10) | 11, 11 |
| a bolder window | `HEAD=1,ALPHA=2,BETA=0.75` | 15.5, 18.4 | 0.93 (10) | 10, 11 |
| **one window, with headroom** | none | 15.5, 19.8 | 0.87 (8) | 17, 15 |

| with half of the sources' cores taken | the job, s | over plain TCP's | the median pair, Mbit/s | mean lost time, ms |
| --- | --- | --- | --- | --- |
| the pacer | 34.6, 48.9, 36.1 | 0.56 (13) | 1,050 | 17, 25, 20 |
| four free lanes | 25.3, 25.6; later 24.1, 36.9 | 0.82 (10); 0.80 (9) | 1,680; 1,430 | 21, 18; 20, 32 |
| one window | 22.5, 20.1; later 34.5, 41.6 | 0.67 (9); 0.82 (10) | 1,550; 1,020 | 28, 15; 28, 51 |
| two free lanes | 29.2 | 0.67 (5) | 1,120 | 16 |
| a bolder window | 22.0; with headroom 27.5 | 0.94 (4); 1.19 (8) | 1,640; 1,670 | 16; 21 |
| **one window, with headroom** | 29.2, 23.2, 22.8 | 0.83 (14) | 1,350 | 23, 24, 23 |

So steering by loss gains a third of the job's time where many cores are stolen, and nothing where few are. It costs a few milliseconds of lost time. All 38 runs kept the promises, with no false pause. Two guests were split, both in runs by loss with cores taken.
Plain TCP ran for 4 s after each job, and met other theft, so single ratios range from 0.35 to 5.5. These runs came before the new rule for lossy links, and those with headroom also had the two changes that [gained nothing](#on-100-gbits).

Four free lanes are the quickest by about a sixth, which is the price of a fair share. Two free lanes are as fair, but a link of 25 Gbit/s needs more threads than that.
*Headroom* lets the pace exceed the window's rate by as much as the lanes fall short of it, up to twice. Without it, a model whose lanes send 0.6 of their pace gets 0.75 of a flow's share. Its gain on real machines is within the noise.

**At full size it showed no gain.** One run of `real-bytes` had this design, together with a wider dispatch. Its moves had 2,040, 1,410 and 660 Mbit/s with little, some and much theft, against 1,960, 1,390 and 680 before, though more of them shared links.
Its split moves rose from 11 to 40, and its mean lost time from 30 to 56 ms. We can't tell which change did that. This one could have: a stopped guest's last pages wait in the queue that its neighbours fill, and what fits into a stop is now bounded by what TCP has delivered.

## Beside tenants
| a whole guest's share of one CUBIC flow's rate | the pacer | by loss, first draft | kept |
| --- | --- | --- | --- |
| one flow, 1 Gbit/s, a queue of 5 ms | | 0.84, 8.6, 6.9 | 0.68, 0.87, 0.78 |
| eight flows | | 10.3, 4.6, 3.1 | 0.62, 0.56, 0.60 |
| four flows, 4 Gbit/s | | | 1.09, 1.05, 0.83 |
| four flows, 10 Gbit/s | | 0.89, 1.34; a bolder window 3.7 | 1.23 |
| two flows, 25 Gbit/s | 3.1 | 2.2, 2.1, 2.5; free lanes 2.9 | 2.3, 2.3, 2.2 |
| four flows, 1 Gbit/s, a queue of 100 ms | 0.61, 0.42, 0.83 | 3.2, 2.6, 4.4 | 2.8, 3.8, 2.7 |

**The shares of 8 and 10 were BBR's.** Tenants that came first keep the queue full, so the least round trip that we ever see has most of that queue in it. Their losses then seem to come with no queue, the link counts as lossy, and its lanes change to BBR.
One such round was enough. Now three in four of the recent losses must meet no queue, and when steering by loss a queue is anything over 250 µs or a sixteenth of the least round trip. A machine at a load of 300 had hidden all this: its shares were 0.8 to 2.2.

That finer test at first broke a link that really is lossy, where the waits behind lost packets lengthen TCP's average by more. `lossy-link` took 16 s in three runs of four, against 2. So it applies only if the least round trip is over 0.5 ms, and can hide a queue. The scenario then took 1.5, 2.7 and 1.9 s, on a busy machine.
A path of 1 ms that loses 1% took 12.3 s against the pacer's 10.0 there. At 10 ms it took 10.4 against 10.6, and at 50 ms with 0.1%, 12.3 against 15.0.

**A split guest keeps the coarse test, and misses the goal of 2.** The finer one, with no floor of 0.5 ms, gave it a fair share and cost it dearly:

| in post-copy | the coarse test (kept) | the finer one |
| --- | --- | --- |
| beside one flow: share; lost time, s | 3.9, 4.9, 3.2; 1.5, 1.5, 1.6 | 1.2, 1.0, 1.4; 2.3, 2.4, 2.1 |
| beside eight | 8.1, 5.6, 6.1; 1.5, 1.5, 1.7 | 0.61, 0.69, 0.62; 7.1, 6.0, 6.8 |
| `lossy-link`: lost time, s | 1.6, 0.75, 0.68 | 0.79, 8.3, 10.0 |

The floor would probably mend the last row. Whether a split guest should lose four times as much to be fair is a choice that we left as it was.

## Far paths and deep queues
| | before | after | the change |
| --- | --- | --- | --- |
| a calm guest of 1 GiB, 1 Gbit/s, 150 ms: the job, s (the limit is 8.6) | 32 | 18.2 | a lane for each 2 MiB in flight, and a window that outlasts the rest between passes |
| | | 17.2 | and 1 MiB asked for from the start |
| | | 17.8, 17.4, 17.7, 17.7 | but starting on one lane, not two (dropped) |
| the same at 48 ms | 14.9 | 11.6 | steering by loss |
| 2 GiB, 4 Gbit/s, 10 ms | 6.3 | 5.2 | likewise |
| `storm-thinnest` at 150 ms, in post-copy: violations; lost time; slowest resume, s | 51; 41; 5.2 | 0; 36; 5.9 | a crowd's pacer believes a round trip of up to 50 ms over the path's own |
| a split guest beside two flows that come and go each 5 s, in a queue of 400 ms: share; lost time, s | 2.0, 3.6, 2.1; 21.5, 18.6, 21.4 | 3.4, 2.9, 3.2, 2.4; 18.2, 19.6, 18.6, 18.7 | a tenth of the link is left to drain the queue |
| | | 1.8, 1.8; 21.3, 20.8 | and it starts on one lane there |

The shares before, and the first three after, were taken at a load of 300. `3ba5b251` had 0.24, 0.32 and 0.30 of a share in that scene, and lost 29 s. So it starved, where the first cure for that took too much.
At that load the far crowd's job did not end within 120 s, before or after.

With steering by loss taken out, one more run of each on a busy machine gave 17.5 s for the calm guest at 150 ms, against 31.4, and no violation for the far crowd.

Of the calm guest's 18.2 s, 0.9 went on connecting, about 4 on the slow start and 3.2 on three more passes and the handover. It is still split, for a lost time of 0.6 s.

## On 100 Gbit/s
Three runs in turn, of 16 GiB. CPU is both ends' seconds a GiB, less reserving.

| | Gbit/s | CPU | ratios | goal | `3ba5b251`, on another day |
| --- | --- | --- | --- | --- | --- |
| iperf3 | 75.6, 75.3, 75.0 | 1.03, 0.97, 1.00 | | | |
| QEMU 10, with TLS | 10.5, 11.1, 10.3 | 8.4, 7.9, 8.5 | | | |
| an idle guest's job | 33.3, 36.3, 34.8 | 2.97, 2.65, 2.78 | 0.46 of iperf3's rate; 2.8 times its CPU | 0.65; 1.8 | 0.43; 2.9 |
| a busy one's | 28.0, 29.8, 28.7 | 3.61, 3.50, 3.49 | 0.38 | 0.5 | 0.37 |

**Nothing was gained here.** The idle guest is 3.3 times as fast as QEMU, where the goal is 3. But QEMU, on six channels, was slower than its earlier 16.7 Gbit/s, so that is no gain of ours.

| the idle guest | the job, s | CPU, with reserving |
| --- | --- | --- |
| the pacer | 4.00 | 3.01 |
| by loss, always with a pace (kept) | 4.38 | 3.01 |
| no pace until it comes near a limit | 4.03 | 3.17 |
| and lanes accepted under Reno, since one that began under BBR keeps the kernel's pacing timers | 3.99 | 3.11 |
| and half as many lanes for the rate | 4.12 | 3.15 |

The kept design took 3.8 to 4.1 s in the table before. So the kernel's timers are not the limit on this processor, and we did not build a timetable of bursts, which would only remove them.

**What is left.** The lanes' threads take 2.6 s a GiB, of which the cipher and the digests are 0.9. On a processor with AVX-512, copies in user space were 22% of those threads' time, the kernel's copies 10%, and the cipher 12%.
So the cipher alone costs as much as all of iperf3. The goals need fewer passes over each byte: payloads sealed outside TLS's records, with their tags as digests. That is framing of our own, and was not built. Nor were sweeps that overlap.

On 4 Gbit/s, larger fetches took 2 GiB from 5.9 to 4.9 s, and from 4.5 to 3.8 s of CPU a GiB, with reserving. That is near the cost on 100 Gbit/s, so little is left of a slow link's own.

## Post-copy is no worse
[One pair of runs](width-of-a-roll.md) had the main job in post-copy stall twice as long as `3ba5b251`'s. These ran in turn, with a first draft of this change.

| seeds 73301 to 73303 | `3ba5b251` | now |
| --- | --- | --- |
| stall, s: mean | 0.98, 1.52, 1.07 | 1.15, 0.67, 0.68 |
| its 99th percentile | 25.4, 27.2, 25.3 | 26.4, 12.6, 13.8 |
| mean, outside faults | 0.354, 0.397, 0.406 | 0.258, 0.245, 0.255 |
| the job, s | 81.0, 80.1, 76.9 | 76.9, 78.2, 77.3 |

The mean goes by whether the switch's reboot of 25 s catches a split guest.

## Wrong guesses
- *That a window which nothing limits is harmless.* It grew by a quarter in each round until the pace overflowed its integer, and became zero. A unit test found that.
- *That the rate at which answers leave is the link's.* With 8 MiB asked for at once it is many times that, and would have promised a stopped guest too much. What TCP has delivered now bounds it.
- *That the window may be 250 ms long, for late threads.* A lane raises a slow pace to send its backlog within that time, so this would have carried a move past its limit. Reading found that.
