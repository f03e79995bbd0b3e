# B46: with 19 kbit/s for each move, the last guest waited 17 to 27 s after a heal

**Partly fixed.** With less than about 35 kbit/s for each move, a pre-copy can take over 20 s to resume, and once a link that thin is mended, a host's moves can stay slow for over 10 s.

**How it showed.** In `storm-too-thin.json`, 80 moves resume on 1.5 Mbit/s. In four runs the slowest took 17, 20, 27 and 27 s, and 27 s in hybrid mode.

**Cause.** However low the ration, every move had a turn each 4 s. That and the hosts' reports filled the link, so first pages waited out TCP's timeouts, and the probes that followed added handshakes.

**What was tried.** A link is now *starved* when the ration is under two pages a second for each move (`patience.h`). Then:
- a move that has had its first answer waits three times as long for its next;
- bulk lanes are not dialled while a fault waits;
- a probe waits for 6 s without progress, not 3;
- the host reports every 1.4 s, not every 0.8 s;
- heartbeats sample their lane, so that its losses are not news long after the link was mended.

In post-copy the slowest guest then ran again after 7.3 to 9.7 s, in 5 runs on a busy machine.

We first sent nothing at all for 10 s after a move's first answer. That gave 6.8 to 8.6 s, but the ration learnt nothing meanwhile, and the burst at its end took `storm-thinnest.json` from about 80 pauses to 156. It was taken out.

**What is left.**
- A pre-copy needs a second handshake and a padded pong before its first page. It took 18 and 23 s with the first design, and still fails with this one.
- After the link is mended, all the moves of one host sometimes stay near 1 Mbit/s for 8 s or more. The lab calls that a crawl. It happened before this fix too, and after it in 2 runs of 8, and in 1 of 4 of `storm-thinnest.json` in hybrid mode.
  One trace runs at exactly the pacer's least rate. So the pacer may take TCP's average round trip, still long after the thin spell, for a queue; or a host that recovers last may yield too much to the others' queue. Neither is proved.

**Test.** `storm-too-thin.json` runs in both modes, and is expected to fail, but only by promise 4. `AnswerQueue.OnAStarvedLinkOnlyFirstAnswersKeepTheShortCycle` shows the new rule.

**Cost.** On a starved link a guest may get a page only every 12 s after its first, and a leader's view of that host is older.

**Review.** A second reader read the change and found nothing.
