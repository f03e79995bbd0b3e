# B53: webhooks skipped events, or fell silent

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After the store was emptied a webhook skipped events, a loss among them, or got none for as long as a clock had once been ahead. It also got none while the one controller that posts could not reach it.

**Cause.** The sender kept its place in memory, and stored it only after a post. No other controller ever posted.

**Fix.** The place is read from the store in every round, by every controller, and is put back at once if it is missing. It is moved only on the store that the events came from. Each further controller posts once events have waited another 15 s. Ids also keep rising across an emptied store while a controller runs, so a stream that follows them goes on.

**Test.** All three scripts failed before the fix. The third now cuts off the first live controller, which is the one that posts since the rework; it used to cut off the leader.

**Cost.** Each controller reads the store four times a second for each webhook. A receiver that is down is tried by every controller, so more events may come twice. A reload posts the latest news of the store's own outage again.

**Review.** A second reader noted that a receiver which is down for longer than the events are kept misses the oldest, with no word of which. The reference says so.
