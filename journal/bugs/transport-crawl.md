# transport-crawl: after an outage, moves can stay slow if their round trips vary

**Partly fixed.** All four known causes are fixed. But the last scene that crawled, with 16 hosts' pre-copies on under one core, has not been run again. The last section is today's, and the rest is as 0.4 left it.

[More causes](transport-crawl-on-needless-losses.md) were found and fixed later.

**Found by.** The suite, under load.

**How it showed.** `storm-thinnest` failed in both modes in one run of the small scenarios, while the machine was losing about 40% of its CPU to its host. All ten moves of one host
sent 0.8 to 1.1 Mbit/s for 10 s after the link was mended, where the lab demands 1.25. `storm-giants` and `storm-thin-resets` had [crawled before](../test-time.md#scenarios-that-starve-their-neighbours), on a starved machine.

**Cause.** It came on demand with a round trip of 8 to 15 ms, or on two busy cores. The rate is about that of one packet
in each round trip, which suggests that the pacer takes the delay for a queue, and yields to it.

Two runs with a round trip of 8 ms and 3.5 ms of jitter, and a log of every round on four hosts of each, showed two things that add up.
- The pacer yielded in 96% of rounds or more, with next to no loss, and stayed near 300 kB/s for each move. It saw a queue of 5 to 7 ms and tolerated 4.0, which is its target's upper bound. So its slack never grew.
  By the code, a host with ten slow moves grows it by 2% in a round, has about ten rounds a second, and keeps an eighth of it on each beat.
- The ration outlived the mend by about 4 s on six hosts, and by 8.2 s on two. Just those two were reported as crawling. It lasts 4 s from the last loss that it hears of, so a loss that is heard of late may be the reason.

**What was tried.** We first blamed [an attempt at B46](B46-thin-link.md), and undid it, but the crawl is there without it. [An earlier fix](../storms-short-of-cpu.md) made it rarer.

**Fix.** There are four changes.
- The pacer tolerates at once the mean of a queue that has stood, at over 1 ms, from one beat to the next. Every host yielded on that beat, so it is taken not to be Ferry's.
- A flow whose rounds take over 50 ms yields for one round on a beat, and not for three.
- Losses of under 1% of what is delivered no longer renew a ration.
- After a second with no loss, a ration may have a round trip's worth on its way. With one answer in each round trip, it could not grow.

**A third cause** came on demand in `storm-thinnest` with `round_trip_us` at 50,000, `jitter_us` at 24,000, and 15% loss in its thin spell. Moves stayed at 2 Mbit/s to the end, and never yielded.
The window is sized by TCP's round trip, of at most 50 ms, and the rate may be only 1.5 times what is delivered. So a flow whose fetches take longer never leaves the least window of 8 pages.
Late threads lengthen a fetch too, unseen by TCP, and 8 pages in 270 ms are the 1 Mbit/s that first showed. The ration's answers on their way have the same bound of 50 ms.

| in that scene, one run each | the slowest host's moves in the 10 s after the mend, Mbit/s | job, s |
| --- | --- | --- |
| before (two runs, both called crawls) | 0.96 and 0.94 | 87 and 87 |
| a slow flow's window grows by the time in which its pace went unused | 1.46 | 45 |
| and the ration allows for a round trip of 250 ms | 2.36 | 44 |
| and the window gains only what was lately answered | 2.24 | 44 |
| **the same, with the ration at 50 ms again,** since 250 [delays the way round a black hole](transport-black-hole-on-a-thin-link.md) | 1.66 | 42 |

The first draft grew every flow's window, and failed four unit tests. Without the last row's bound, 8 of the simulator's 100 grey runs failed, since its TCP claims far more than the link carries.
On four cores with half of each taken, the scenario as it is had 5.0 Mbit/s before, and 5.9 with the first draft. On two cores with 60% taken, every move had crawled.

**A fourth cause** is a ration that can't outgrow late threads. [The journal](../crowds-on-one-link.md#short-of-cpu) has a patch for that, a scene that still crawls on demand, and a larger window that cured it there.

**Test.** `AFlowWhoseThreadsAreLateOutgrowsTheSmallestWindow` has the third cause. Three unit tests fail without the fix: `AHostWithManySlowFlowsClimbsBehindADelayThatNeverGoes`, `StrayLossesDoNotKeepItAliveOnceTheLinkIsMended` and `ARationOutgrowsALongPathOnceLossesHaveCeased`.
`moves_crawl_after_a_thin_spell` must now pass, and its scene did in 14 runs of 14, at a load average of 35 to 75. Without the fix it does not fail every time: in our last three runs the lab found no crawl, but the job took 62 to 64 s. With the fix it takes 31 to 37 s, or about 60 on two busy cores.

On two busy cores, the job of `storm-thinnest` took 40 and 43 s with the fix, and 51 and 54 s without, and none of the four runs was called a crawl. So we could not show that the form which first showed is gone.
The three scenarios above are therefore still expected to fail if crawls are all that the lab reports; any other violation fails them.

**Cost.** None was seen. In one run each, before and after, `crowded-uplink` took 73 and 75 s and `busy-network` 34 and 33 s, and their faults' 99th percentiles did not rise.
A crowd whose own queue outlasts a beat would now tolerate it, and its faults would wait longer.

**Review.** A tester read the changes to the pacer and the ration, and found no gap.

## After 0.4
The fourth cause's patch is in: a calm ration makes up for a late thread, as `ARationOutgrowsLateThreadsOnceLossesHaveCeased` shows. No scenario is excused for a crawl any more.

No move crawled in ten runs of the suite's small thin storms, or in twenty of `storm-too-thin`, at a load of 85 to 280 on 32 cores. Nor did one in `storm-thinnest` on two shared cores, in hybrid mode.

The scene that crawled takes cores from everything on the machine, so it needs one to itself. In its place we ran `storm-thinnest` on one shared core. That showed nothing of crawls, with or without the fix, since the lab itself stood still for minutes. So there is no expected failure.
If it still crawls, the best lead is the window of 600 ms.

## Beside other traffic in a deep queue
**Fixed** since, with [the crawl on far paths](transport-crawl-on-a-long-round-trip.md). A full run of the suite at `7fa6011f` failed on the hybrid case of `deep-queue-after-a-cut.json`.

**How it showed.** The first move was given up as too slow, and the second went to the host that receives the eight cross flows. The link was mended at 40.3 s. That pre-copy had only 257 pages at 44.7 s, and ran at 18 to 33 Mbit/s from about 49 s. So its first 10 s came to 10.19 Mbit/s, where 11.11 were due. The guest was not harmed.

**Cause.** This is inferred from those times, since the records have no ration or pace. A ration lasts 4 s from its last loss, which fits the late start. The cross flows fill the queue of 800 ms meanwhile, and the move then stays slow behind it.

**What was tried.** It did not repeat in eight runs of these programs, or four of `7c57dfa2`'s, whose jobs took 41 to 53 s, against 79.
