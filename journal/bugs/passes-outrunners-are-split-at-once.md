# passes-outrunners-are-split-at-once: behind a flapping switch, all of the guests that must be split could be at once

**Fixed.**

**How it showed.** In `scenarios/writers/flap.json`, two, four and three of four guests were split at once, where P234 allows half.

**Cause.** The leader took them for calm. They wrote 119 MB/s, and their sources reported 41 to 43. A write shows only by spoiling a good copy, but the source divided by all copies, and in an outage a busy guest soon has no good ones.
Reading found two more ways round the rule. A move that was cut off, or about to end, left the queue, so its guest did not count as split, and it was told to go. And guests from 0.8 of a link on are split, while the rule began at 0.9.

**Fix.** The source divides by the good copies, and also takes a mean that leaves out the times in which its move stood. It then reported 103 to 117 MB/s. A move keeps its place through an outage, and the rule begins at 0.8. [The turns' journal](../turns-for-writers.md#half-at-once) has the costs.

**Test.** `move_meter_test.cc`, `precedence_test.cc` and `busy_guests_test.cc`. The scenario now fails if more than two are split at once.
