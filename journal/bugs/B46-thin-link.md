# B46: with 19 kbit/s for each move, the last guest waited 17 to 27 s after a heal

**Partly fixed.** Promise 4 now holds with 19 kbit/s for each move. The floor is 13. The last section is today's, and the rest is as 0.4 left it.

**Found by.** A check from outside, of version 0.2.

**How it showed.** In `storm-too-thin.json`, 80 moves resume on 1.5 Mbit/s. In four runs the slowest took 17, 20, 27 and 27 s, and 27 s in hybrid mode.

**Cause.** However low the ration, every move had a turn each 4 s. That and the hosts' reports filled the link, so first pages waited out TCP's timeouts, and the probes that followed added handshakes.

**What was tried.** Two designs, and each broke something that had held. Both took a link to be *starved* when the ration was under two pages a second for each move. Then bulk lanes were not dialled while a fault waited,
a probe waited for 6 s without progress and not 3, and the host reported every 1.4 s and not every 0.8.

1. A move sent nothing for 10 s after its first answer. In post-copy the slowest guest ran again after 6.8 to 8.6 s. But the ration learnt nothing meanwhile, and the burst at the end took `storm-thinnest.json` from about 80 pauses to 156.
2. A move that had had its first answer waited three times as long for its next, and heartbeats sampled their lanes ([the patch](../experiments/starved-link.patch)). That gave 7.3 to 9.7 s in 5 runs.
   But after the link was mended, all the moves of one host often stayed near 1 Mbit/s for 8 s or more, which the lab calls a crawl. `storm-thinnest.json` failed by that in 1 of our 4 hybrid runs, and then in both modes in a run of the small scenarios.
   Without the patch it had passed 3 of 3, so the fix was undone. We then found that [the crawl](transport-crawl.md) comes without the patch too, so whether the patch made it likelier is not known.

Neither helped a pre-copy enough, since that needs a second handshake and a padded pong before its first page. It took 18 and 23 s with an early form of the first, and still failed with the second.

**Fix.** Once the causes of [the crawl](transport-crawl.md) were fixed, the second design was put back, and is kept. In post-copy the slowest guest then ran again after 9.0, 9.1 and 10.8 s, on a loaded machine on which it took 23 s without.
In hybrid mode the slowest pre-copy resumed after 20, 23 and 26 s; its guest runs on at the source meanwhile. No move crawled in these runs, nor in 8 of `storm-thinnest.json`, which had 80 to 85 pauses.

A pre-copy now resumes on its urgent lane. The source sends `Proceed` with its `Welcome`, and the destination dials no bulk lane until a page has come and the link is not starved.
That alone took the slowest from 25.9 s to 16.1. Putting off the two padded pings as well gave 9.2, 9.6, 9.9 and 11.1 s, which is what post-copy takes. The floor is 6.8 s, with no packet lost (13 of the 19 kbit/s for 10 s).
With an agent of 0.3 at either end, a pre-copy still waits for its bulk lanes.
[Later trials](../crowds-on-one-link.md#a-starved-link) took post-copy to 5 or 6 s, and did little for a pre-copy. They are still a patch.

**Test.** `APrecopyResumesOnItsUrgentLaneAndIsHandedOverWithAllOfThem` has the pre-copy's part. `storm-too-thin.json` is unchanged. It runs in both modes, and is expected to fail, but only by promise 4. **In each mode it is now at the limit, and passes about 3 runs of 5.**
That is no cure, so it stays marked as open; the suite accepts either result from such a case. `AnswerQueue.OnAStarvedLinkOnlyFirstAnswersKeepTheShortCycle` fails without the fix.

**Cost.** On a starved link, a guest that has had its first page may wait 12 s for its next, and not 4. A hung channel is probed after 6 s, and not 3, unless [it is a split guest's, and silent](transport-black-hole-on-a-thin-link.md).
The host reports every 1.4 s, so its leader learns of changes later, and may more often find it too quiet to be given new work.

**Review.** A tester tried it on real processes: at 50 kbit/s a move, a reset, a cut and a hang resumed in time. [A black hole](transport-black-hole-on-a-thin-link.md) did not.

## After 0.4
**Fix.** The patch of [the trials](../crowds-on-one-link.md#a-starved-link) is in. A pre-copy's [hello asks for its first page](B49-starved-agents.md), and its `Proceed` then lists no busy pages, which 80 moves had sent at once and outside the ration.
After a slow handshake a move gives the welcome 1 s before it probes, and not 20 ms. In one run each, the probes before the last first page fell from 218 to 134 with the first two changes, and to 83 with the third.

| the slowest resume, s | post-copy | hybrid |
| --- | --- | --- |
| 19 kbit/s, ten runs each at a load of about 100 on 32 cores | 5.6 to 7.9 | 6.6 to 7.4 |
| 14 kbit/s, one run each | 19.1 | 14.1 |

**What is left.** The floor assumes that no packet is lost, and the lab's thin link queues only three. So between 13 and 19 kbit/s a resume can still be late. `storm-near-the-floor.json` shows that, and is expected to fail by promise 4 alone. A smaller handshake was not tried.

**Test.** `storm-too-thin.json` is unchanged, and must now pass in both modes. `AWelcomeIsGivenTimeAfterASlowHandshake` and `OnAStarvedLinkReceiptsSpaceTheFirstAnswers` are its unit tests.

**Cost.** A stream that hangs between a slow handshake and its welcome is left after 1 s. A guest that has had its first page may still wait 12 s for its next.

**The floor was refuted** by an independent check, by a model. Of the 13 kbit/s, 8 are Ferry's own heartbeats, pings and reports. A handshake and a page need 4.8, so all above that is a bug.
