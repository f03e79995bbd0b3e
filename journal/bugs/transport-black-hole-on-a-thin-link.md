# transport-black-hole-on-a-thin-link: on a thin link, getting round a black hole takes 12 to 25 s or more

**Fixed.** The last section is today's, and the rest is as 0.4 left it.

**Found by.** A tester of the transport's fixes.

**How it showed.** Six split guests shared a link of 0.3 or 3 Mbit/s, which began to drop large packets. The slowest got its next page after 12 s or more in 6 runs of 6, and once not within the 25 s that the script waits.
On a link that was not slowed it took 0.6 s, which is about what [the documents](../../docs/internals/paths.md) say. Nothing was lost.

**Cause.** A log of the probes showed three things. The lost packets take the ration down until the link counts as [starved](../../docs/internals/congestion.md#storms), even at 3 Mbit/s.
- A starved move probed only after 6 s without a page, which is also when a silent channel is given up. The new channel had full-sized segments again, and its welcome began the 6 s afresh. That could repeat for ever.
- A move that waited for its turn got its small pongs, and so doubted nothing until its own page was lost. A turn can be 12 s away.
- First pages then leave one at a time, up to 4 s for all of them.

**Fix.** A split guest whose pings have had no answer for 3 s probes then, on a starved link too. And a fault that has waited there for 3 s asks for one padded pong, as a bulk fetch already did.

| runs on a busy machine | before | after |
| --- | --- | --- |
| six guests on 0.3 Mbit/s: the slowest page, s | 21 and over 25 | 7.8 to 9.5, in 18 runs |
| twelve guests on 0.6 Mbit/s | not run | 8.2, 8.7, 9.0 and 13.0 |
| `storm-thinnest`, five runs in both modes: pauses (106 are allowed) | 80 to 83 | 80 to 85 |
| the same: the slowest resume, s | 3.2 to 4.9 | 2.8 to 4.7 |
| `storm-thin-wide`, once: pauses, and the slowest resume | 41, 3.2 s | 44, 4.1 s |
| `storm-thin-small` and `storm-thin-resets`, once each: pauses | 80 and 162 | 80 and 161 |
| `storm-too-thin` in post-copy, once: pauses, and the slowest resume | 101, 9.5 s | 91, 8.1 s |

**What is left.** The moves that still get pongs find small segments after about 6.5 s, and the queue of first pages adds its 4 s. Each move learns of the black hole by itself. A cure would have the first move tell the others of its host, which run on other threads. That was not tried.

With twelve guests on 0.6 Mbit/s, one waits for about 13 s in 6 runs of 30. While [a draft](transport-crawl.md) let the ration keep 250 ms of answers on their way, it was 7 runs of 12.
We guessed that this guest's one padded pong had come just before the black hole. But [asking again every 3 s](../experiments/repeated-padded-pong.patch), in that draft, still failed 2 runs of 4, and was not kept.
[The true cause](../crowds-on-one-link.md#a-starved-link) is a trial that outlasts the channel. It shows with six guests too, and a patch cures it.

**Test.** `Finding.ASilentSplitGuestOnAStarvedLinkFindsSmallSegmentsBeforeItsChannelIsGivenUp` and `Pinging.AFaultThatWaitsForItsTurnOnAStarvedLinkAsksForOnePaddedPong` each fail without their half of the fix.
`black_hole_on_a_thin_link` is unchanged, and passed those 18 runs. It stays marked as open, since the same scene with more guests can fail; the suite accepts either result from such a case.

**Cost.** On a starved link, one more packet for each page that waits over 3 s, and a handshake 3 s sooner for a channel that is silent.

**Review.** A tester read the change, and found no way to lose or mix up a page: it changes only when a probe or a padded ping is sent. In one more run of the case on 0.3 Mbit/s, and one on 3 Mbit/s, the slowest page came after 8.4 and 7.4 s. No other scene was tried.

## After 0.4
**Fix.** The patch of [the trials](../crowds-on-one-link.md#a-starved-link) is in. That cured twelve guests on 0.6 Mbit/s, but on 0.3 a channel was still given up while its move was proving small segments, and dialled again with full ones.
So a split guest whose channel is given up now takes the small segments that it has proved. Its probe is not pinged again during its trial, and on a starved link a probe gets 3 s for each step, and not 1.5.

| twelve guests: the slowest page, s | 0.4 | the patch | and those changes |
| --- | --- | --- | --- |
| 0.6 Mbit/s | 13 in a fifth of the runs | 6.3 to 7.6, in four runs | 6.2 to 6.8, in four |
| 0.3 Mbit/s | not run | over 13 in four runs of six | 8.2 to 8.5, in four |

One move telling its host's others was not built. The first finds small segments after 3.3 s, when the others are already asking for their padded pongs, so it would gain little in these scenes.

**Test.** `black_hole_on_a_thin_link` must now pass, with six guests and with twelve. `ASplitGuestWhoseChannelIsGivenUpTakesTheSmallSegmentsThatItHasProved` and the patch's unit tests hold the causes.

**Cost.** A split guest may take small segments by luck a little more often. It goes back once full ones have been steady for 2 s.
