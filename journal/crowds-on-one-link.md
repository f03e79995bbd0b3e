# Many moves on one link: full, starved, or short of CPU

*2027-01-08*

**The problem.** Three bugs said that Ferry is slow on hosts that lack CPU, and two that it is late on a starved link. Nobody knew how much of that was Ferry's own doing.
[One patch](experiments/crowds-switches.patch), on `202b616e`, has most trials as switches, and the logs that showed the causes. A figure is from one run unless it says otherwise.
All but the last table are from a machine of 32 cores at a load of 70 to 700, so only large differences mean anything.

The first section's change went into Ferry at once. The rows in bold of the second, and the calm ration of the third, were a patch with its unit tests, which [went in later](bugs/B46-thin-link.md#after-04).
It passed those and the simulator. But under that load the thin storms failed with it, mostly by crawls, as `storm-thinnest` did without it, and `moves_crawl_after_a_thin_spell` resumed late.

## A crowd kept its own queue full
[starved_pair.py](experiments/starved_pair.py) sends plain TCP and then 25 post-copy moves over one link of 600 Mbit/s, on four cores.

| before the change | plain TCP, Mbit/s | Ferry | a fault's wait, ms |
| --- | --- | --- | --- |
| no core taken, and a round trip of 1 to 2 ms | 572, 559 | 526, 553 | 7.9, 6.9 |
| half of each core taken, with its timers | 351, 353 | 299, 370 | 16.7, 14.4 |
| 40% taken from threads, 20 ms at a time, on a short path | 376 | 517 | 4.1 |

So a crowd loses little or no more than TCP does to stolen cores. But its faults waited behind a queue of its own, of 5 ms here and 15 between real machines.
Each move could take all of the link that the others left unused, and had a ceiling of several times that. Faults' bytes were not counted, so a full link still seemed to have room.

| 25 moves | rate | a fault's wait, or the model's queue, ms |
| --- | --- | --- |
| real machines: as it was | 567 Mbit/s | 17.2 |
| the unused part is divided among the moves | 566 | 13.8 |
| no slack while the link is 0.9 full | 477 | 6.8 |
| both | 501 | 5.3 |
| the unit tests' model, with no faults: as it was | 0.97 of the link | 2.5; 6.6 if the link is a tenth slower than it is said to be |
| the unused part is divided | 0.99 | 2.2; 2.2 |
| **and faults are counted,** in a model where they add 15% | 0.98 | 1.6 |
| and only a queue over the target counts as standing | 0.98 | 1.4 |

Dropping the slack costs an eighth of the rate. The last row gains little, and weakens a cure of [the crawl](bugs/transport-crawl.md). A lone move's limits are as before.
On 16 real machines, with this change and the patch below, `real-size-16` took 394 s against 427, a fault waited 12.8 ms against 17.2, and a guest stalled for 65 s against 77. That is one run each, on different machines, and most of the queue is still there.
**Still wrong:** without `--link-mbit` the model's crowd keeps a queue of 7 ms. It is 2.5 without the rule that tolerates a standing queue, but the crawl's unit test then fails.

**Under overload.** At a load of 280 to 540, `moves_crawl_after_a_thin_spell`, and `busy-network` and `storm-thin-small` in hybrid mode, failed both with this change and without it, side by side.
At a load of 120 to 190 each passed with it, in one run. `storm-300`, `storm-thin-uplink` and `crowded-uplink` passed once each in post-copy, and `storm-thin-resets` in hybrid mode.

## A starved link
A log of `storm-too-thin.json` showed what crossed its link before the last first page: 130 probes, 87 handshakes of bulk lanes, and several answers at once from each host, which were all being sent again.
A move dialled its bulk lane in the moment after a page, when its guest waited for none. And a late answer held the next back for only 0.4 s.

| post-copy | the slowest guest ran again after, s |
| --- | --- |
| as it was | 8.5, 8.7 |
| A: no probe for 1 s before the welcome, by itself | 9.9 |
| B: no bulk lane until a guest has had no page for 1 s, by itself | 7.1 |
| C: a late answer holds the next back for 1 s, by itself | 9.4 |
| A, B, C and the black hole's changes | 4.9 to 6.4, in seven runs |
| those without A | 5.4, 6.0 |
| those without B | 6.3, 6.7, 7.7 |
| those without C | 7.2, 8.1 |
| **B, the black hole's changes, and C for 0.8 s and only while receipts come** | 7.5 to 9.0, in four runs at a load of 400 to 700 |

C in full would let lost answers stretch a host's cycle of first pages beyond 4 s, without limit.

A pre-copy gains little from any of these. It resumed after 6.7 to 8.6 s in seven runs at a load of 150, and after 9 to 16 s in 19 runs at higher loads, where the old code took 15 and 20.
Its log shows about 200 probes, of which 70 to 100 replace their channel. Each new channel brings another `Proceed`, whose list of busy pages is a third as large as the first page. Leaving that out was not tried.

**The black hole.** The guest that waited 13 s had proved small segments in time. But its handshake had waited behind the others', and a full-sized probe then got four times as long.
Meanwhile its channel was given up, and dialled again with full segments. The earlier guess, about its one padded pong, was wrong.

| 6 guests on 0.3 Mbit/s, and 12 on 0.6 | the slowest page, s |
| --- | --- |
| as it was | 8.2 to 8.9 in eight runs, and 13.3 to 13.9 in three |
| that trial lasts at most 1 s, a split guest probes after 1.5 s of silence, and receipts space the first pages | 6.9 to 7.9, in six runs |
| **and the padded pong is asked for after 3 s, and not with the next ping, after 4.2** | 6.5 to 9.2, in eight runs at a load of 170 to 430 |

Under load, `black_hole_on_a_thin_link` can pass by pages that arrive before its fault is in place. Such runs are left out.

## Short of CPU
In `storm-thinnest.json`, the hosts that crawled sent about 100 pages a second until their rations expired, 4 s after the mend. The others had outgrown theirs after 2 s.
A ration grows only with what is delivered, and the gap between two answers was never made up for. So a host could send one answer each time that a thread ran.
In the patch, a calm ration makes up for 50 ms. With threads that run every 10 ms, the unit test's ration ends in under 1.5 s, and not 4. On real processes at a load of 400, 16 moves still crawled, against 29 beside them without it.

These ran on a quiet machine, with [cores taken](experiments/stolen_cores_and_timers.py), and without that change:

| | `storm-thinnest` on two cores, 60% taken: post-copy; hybrid | 320 moves on three cores, 45% taken |
| --- | --- | --- |
| as it was | 0 crawls, a job of 95 s; 21 crawls, 81 s | the slowest resume 13.6 s, a job of 240 s |
| every flow's window allows for late threads | 0, 85 s; 34, 82 s | |
| a window of up to 100 ms, and not 16 | 1, 87 s; 26, 77 s | |
| a slow flow's window allows for 600 ms, and not 250 | 0, 84 s; 0, 69 s | |
| the queue of dials makes up for a late thread | | 15.4 s, 247 s |
| and A, and a probe's trial of at most 1 s | | 10.1 s, 244 s |
| those with no queue of dials, and a window of 200 ms | | 13.6 s, 206 s |

The window of 600 ms is the best lead: fetches grow, and the agents' CPU fell by 13 and 21%. It is not kept, since heartbeats wait on the same thread, and `in-flight-2000` was not run with it.
**A wrong guess:** that the queue of dials, which admits one for each wake-up, makes an overworked host late. At [1.4 ms for both ends](control-plane-scale.md), a pair's 40 handshakes need under 1 s of a twentieth of a core at each.
Yet single handshakes took up to 8 s once connected. So most of that delay is not their cost, and its cause is not known. Bare handshakes were not timed under that starvation.
