# rolls-untimed-canary-passes: slow firmware passes if its guests came unwatched and no host has room for a test

**Open.** Found by a model, by reading, and then shown on real processes.

**How it showed.** The leader was down while the canary's only guest came, and the other host was cordoned. The roll completed.

**Cause.** A soak ends if no move can time its host, since a roll of a full cell would otherwise never end.

**Tried.** Such a host no longer widens its roll, so the next host is patched alone, and is timed. That does not help if no later move can be timed either. The hosts could report how long each arrival took, which needs a new field in their reports.

A field alone is not enough. The time must leave out pauses, caps and waits for a turn, and must outlast the agent. And one move does not show which of its two hosts was slow, so the roll would have to halt on a doubt that no test can settle.

**Test.** `untimed_canary_passes_in_a_full_cell` is expected to fail.
