# jobs-retry-ceiling: a host that was retried after its cell's turn exceeded the job's ceilings

**Fixed.**

**Found by.** The developers; the controller's reference had admitted it.

**How it showed.** A roll with `--max-hosts-down 1` over two cells had two hosts down, after a failed host of the first cell was retried. The controller's reference admitted it.

**Cause.** The next cell had taken over the first one's share, and the first used it again as soon as it had work.

**Fix.** A part records that its turn has passed, also when a change gives its share to the others. If it has work again, it waits until every other cell is through, and its `reason` says so. Of two that wait, the earlier goes first.

**Test.** `retried_host_exceeds_the_ceiling` patched two hosts at once before the fix. Each case then passed 5 runs of 5, on a loaded machine. `Rolls.AHostThatIsRetriedAfterItsCellsTurnWaitsUntilTheOthersAreThrough` adds a change of leader.

**Cost.** Such a host is patched last. A job's record, and two commands between controllers, have new fields.

**Review.** A second reader tried to break it by reading, and found nothing.
