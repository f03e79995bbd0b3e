# transport-crawl-under-a-needless-bbr: a move that began behind a deep queue crawled once that queue had gone

**Fixed.**

**Found by.** A full run of the suite, in the hybrid case of `deep-queue-after-a-cut.json`.

**How it showed.** The first move was given up after the cut, so a second began inside the thin spell. From 2 s after the mend it sent 5.6 Mbit/s for 10 s, where its share was 111.

**Cause.** We logged the pacer and the lanes' TCP, with the scenario's cut made longer so that there is nearly always a second move.
1. Its lanes have only ever seen the full queue. So the path seems far, and the queue's losses seem to have no queue to explain them, which makes the link *lossy*. Both call for BBR.
2. After the mend, BBR sizes its window by a round trip of under 1 ms, while the other flows keep a queue of 10 to 50 ms. It is left with about 18 packets, and keeps that least round trip for 10 s.
3. The verdict of lossy lasts 3 s, but a lane's congestion control changed only with an answer. The window fell from 3,587 pages to 11 in one trace, so no fetch came until BBR had sent the whole backlog.
   That took 4.4 s there. The failed run has no trace, but it got only frames of 256 pages for those 10 s, as from such a backlog.
4. A new slow start did nothing to a lane that was on BBR, since the kernel ignores a choice of what is in use. In one run, Reno then went on from BBR's threshold of 70 packets, at 25 Mbit/s for 95 s.

**Fix.**
- When a path that seemed far proves near, the lanes leave BBR with a new slow start, and the losses that TCP reports in the next 3 s don't make the link lossy.
- A bulk lane's heartbeat brings its least round trip to the pacer. If the lane is on BBR and should no longer be, the source replies with a heartbeat, and sets the new pace with that.
- A new slow start goes by way of Reno, and ends the verdict of lossy. The queue has by then stood for a second with no loss, or the path is far and has BBR anyway.

| hybrid, on a busy machine | runs before | job, s | runs after | job, s |
| --- | --- | --- | --- | --- |
| the scenario, mended at 40 s | the failed one | 60.5 | 10 | 41.8 to 50.4 |
| with a cut of 13 to 25 s before, and 18 s after | 12 | 41.6 to 51.9 | 10 | 41.8 to 48.6 |
| 256 MiB, and 100 Mbit/s of an uplink of 800 for the first 25 s | 4 | 34.1, 34.9, 37.1 and 120 | 10 | 33.6 to 40.5 |

In the second row, the slowest whole second in mid-transfer, from 1 s after the mend, had 5 Mbit/s before and 19 after, apart from one run whose move had only just begun. None of those runs failed, so the lab's verdict did not repeat on demand.

**Wrong guesses.** We first suspected a ration, and then the pacer's least window. The traces of the slow runs had neither.
We did not take whole samples at heartbeats: in the middle of a recovery they would show losses and no delivery, which starts a ration.

**Test.** `BackloggedLane` in `source_transfer_test.cc`, and the pacer's tests with `Bbr` or `Near` in their names. No scene failed steadily without the fix, so none was added. Nothing but the scenes tests the way by Reno.

**Cost.** One system call for each heartbeat on a bulk lane.

**What remains.** A move that had got next to nothing by the mend starts from the pacer's least rate, and may stay near 1 Mbit/s for 4 or 5 s while the other flows' queue grows.
The third row has that both before and after. Its worst run with the fix stayed under 20 Mbit/s for 8 s, and passed.
