# jobs-arrival-is-not-counted: a guest that had just arrived took no room, and kept no twin away

**Fixed.**

**Found by.** The suite's minute of chaos, once.

**How it showed.** Two guests that were labelled to stay apart ran on one host. The second was sent there in the same millisecond in which the first one's move was shown as completed.

**Cause.** A host's room and labels were counted from its own report, and from the moves on their way to it. If a source told of a completed move before the destination had told of the guest at all, the guest was in neither.
The run's records don't show which reports the leader had heard. This cause fits their times, and gives the same placement on demand.

**Fix.** A living guest counts on the reachable host that the leader has it on, whether or not that host lists it yet.

**Test.** `Jobs.AGuestCountsOnItsNewHostBeforeThatHostHasToldOfIt` holds the destination's reports up. It fails without the fix, for both the label and the room, and passes with it. No second reader has tried to break the fix.

**Cost.** After a restore, a guest that only the backup has on a host takes room there until it is judged.
