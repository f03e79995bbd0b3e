# transport-crawl-on-a-long-round-trip: after an outage, a move stayed slow on a far path or behind a deep queue

**Partly fixed.** [A crowd](#crowds) on a far path can still crawl.

**Found by.** Flaps on a path of 150 ms, and [a failed run of the suite](transport-crawl.md#beside-other-traffic-in-a-deep-queue).

**How it showed.** Once the far path had healed, a move got 3 to 10 Mbit/s of 200, and a split guest lost up to 80 s for 30 s of flaps. Beside eight flows in a queue of 800 ms, a pre-copy got 10 Mbit/s of its 111.
The lab passed the split guest's run, since `crawl.py` [exempted a hybrid move after its handover](../replaced-checks.md#a-crawl-after-a-hybrid-moves-handover).

**Cause.** There were four.
1. The pacer believed no round trip over 50 ms. So its window was too small for the rate, and the rate may exceed what is delivered only by half. At 150 ms it never left the least window of 8 pages.
2. Behind a deep queue, the pacer yields until that queue has stood for one or two beats, and then climbs by a quarter in each round trip.
3. An outage or a thin spell leaves Reno's slow start with a threshold of a few packets. Beyond it, Reno adds one packet in each round trip, which is 3 Mbit/s a second at 100 ms. This is what failed the suite.
4. On a far path, each flap's losses lowered the ration, down to a page a second. With one answer in each round trip it could not grow again, and held the move for 5 s after the heal.

**Fix.** A flow whose round trip is long [is left to TCP](../../docs/internals/congestion.md#long-round-trips), with a new slow start. On a far path, a ration ignores an outage's losses, and the time that an answer spends on its way.
On a near path the ration is unchanged, so that storms on thin links are as they were.

| one run each, on a busy machine | before | left to TCP | and the ration, and CUBIC |
| --- | --- | --- | --- |
| a split guest at 150 ms, in post-copy: lost time, s | 79.6 | 42.7 | 38.2 |
| the same in hybrid mode | 65.5, 70.1 and 38.6 | 40.7 | 36.5 |
| a calm guest there: from the heal to 40 Mbit/s, s | never within 10 | 8 | 5 |
| no fault, 1 GiB on 1 Gbit/s at 150 ms: the job, s | 49 and 53 | 32 | |
| beside four flows in a queue of 100 ms: share; lost time, s | 0.3; 30.5 and 34.5 | 0.57 and 0.51; 32.5 and 27.4 | 0.88; 14.8 |
| a thin spell with eight flows on the move's own path: the job in post-copy, s | 86.9 | 24.5 | |
| the same in hybrid mode | over 120 | 52.0 | |

**Wrong guesses.** We first blamed only the ration, which outlives a mend by 4 s. The next draft began a new slow start only after a ration. But the ration often ends during the thin spell, so a run of `deep-queue-after-a-cut` still climbed from 6 to 30 Mbit/s in 9 s.
Another draft kept the old ration for a host with over four moves, to spare the resumes below. They took 5.0 and 6.5 s, and a move crawled, so it was undone.

**Test.** `flaps-on-a-far-path.json`, and unit tests of the pacer and the ration with `Far` or `DeepQueue` in their names. `report_test.py` has the lab's stricter check.

**Cost.** On a long round trip, TCP fills the queue, so a fault at 150 ms waits up to 75 ms longer. A move that is left to TCP keeps a deep queue filled if the other traffic goes.
With `storm-thinnest` at 150 ms, the slowest resumes took 6.6 s in hybrid mode and 7.2 in post-copy, against 4.6 and 4.4 before. But no move crawled, as some had, and the jobs took 51 and 35 s, against 83 and 51.
Without BBR in the kernel, the third cause remains.

## Crowds
An independent review found that the fix, as first made, harmed crowds. All of these runs were in post-copy, at a load of 200 or more on 32 cores, which varied too much to compare the counts of crawls closely.

- **A starved machine was taken for a deep queue.** In the scene of `moves_crawl_after_a_thin_spell`, the lab's delay line fell behind, and all 80 moves were left to TCP.
  They overflowed it in two runs of three, against none of three before the fix. One of those had 67 false pauses, and a fourth run paused 31 moves with no fault.
  At that load the scene crawled both before the fix and after it.
- **Resumes came near their limit.** The table has `storm-thinnest` at 150 ms.

| | slowest resume, s | with a queue of 150 ms | moves that crawled, in the same order |
| --- | --- | --- | --- |
| before the fix | 4.4 | 4.4 | 19, 2 |
| the fix | 6.7 | 8.8 and 9.6 | 1, 0, 12 |
| and a period under one round trip is not shortened (dropped) | 7.8 | 8.7 | 6, 49 |
| the fix, with the old ration for a crowd | 5.8 | 8.9 and 7.4 | 15, 40, 18 |
| **the old pacer and ration for a crowd,** at a load of 350 to 550 | | 5.2, 5.6 and 6.2 | 80, 80, about 78 |
| the old pacer alone for a crowd, at 550 | | 5.8 and 6.0 | about 80, 80 |

So a host with more than four moves is never left to TCP, and a ration that more than four share is as it was. Such hosts keep the crawl, which costs them time but leaves the resumes their margin.
`ACrowdIsNeverLeftToTcp` and `ACrowdsLossesLowerItOnAFarPathToo` have the rule. With it, the thin spell's scene had no false pause at a load of 480, but 49 moves crawled.
We thought that a cure needed a bound on what a whole host has in flight. It only needed [the pacer to believe a far path's round trip](../precopy-by-loss.md#far-paths-and-deep-queues).

`storm-thin-wide` has two moves on each host, so it keeps the fix. At 150 ms its slowest resume took 5.1 s against 5.3, and 4 moves crawled against 26. In a queue of 300 ms it took 3.6 s against 3.5.

| a split guest alone, one run each: its lost time, s | before | with the fix |
| --- | --- | --- |
| a link with a queue of 400 ms slows from 200 to 20 Mbit/s | 23.1 | 23.6 |
| beside one flow in a queue of 200 ms | 32.8, at 0.57 of its share | 19.4, at 1.95 |
| four flows leave a queue of 400 ms after 10 s | 24.0 | 27.9 |
| two flows come and go in that queue | 28.5, at 1.8 of its share | 27.1, at 4.2 |

## On a quiet machine
`3ba5b251` and 0.5 took turns on 32 cores. A writer of 128 MiB is split on a path of 200 Mbit/s and 150 ms, which then flaps for 30 s. Seeds 7311 to 7313 ran side by side, beside six other small scenarios. Every run passed.

| | `3ba5b251` | 0.5 |
| --- | --- | --- |
| the guest's lost time, s | 70.3, 69.2, 68.9 | 37.5, 35.3, 37.1 |
| the job, s | 94.9, 94.4, 94.2 | 45.5, 44.1, 48.6 |
| blackout, ms | 230, 235, 233 | 251, 263, 233 |
| sent, GiB | 0.17, 0.16, 0.16 | 0.15, 0.17, 0.22 |

The blackout was longer in two runs, and one run sent a third more. Neither was looked into.

## Late resumes of a wide crowd
**Open.** An independent check ran `storm-thin-wide` in post-copy with `round_trip_us` at 150,000, `queue_ms` at 150, and a thin spell of 25 s. The load was 18 to 130 on 32 cores. It breaks promise 4 now and then, so an expected failure would not fail every time.

| programs | runs | slowest resume, s | runs over 10 s | runs with a crawl | mean lost time, s |
| --- | --- | --- | --- | --- | --- |
| `3ba5b251` | 6 | 4.4 to 7.3 | 0 | 6 | 44 to 53 |
| before [the fix for needless losses](transport-crawl-on-needless-losses.md) | 11 | 7.7 to 13.2 | 1 | 2 or more | 33 to 37 |
| with it | 13 | 5.0 to 11.7 | 3 | none seen | 33 to 35 |

So the late resumes came after `3ba5b251`, and before that fix. The cause is not known. Three guesses had four runs each, and none of them alone helped:
with no excuse for an outage's losses the slowest resume was 7.8 to 10.1 s, with no path far to a ration 7.0 to 11.2 s, and with no rationed move left to TCP 9.0 to 11.4 s.
