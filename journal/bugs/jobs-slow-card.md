# jobs-slow-card: a card that slowed after one fast move went unnoticed

**Fixed.**

**Found by.** A check by somebody who played an operator.

**How it showed.** [An operator's check](../independent-check-0.3.md#a-second-operator) slowed a patched host's card to a fiftieth after its first move. The roll was never held.

**Cause.** Only the best rate since the patch counted, so one fast moment cleared a host for good.

**Fix.** A host is also slow if, since it was last fast, it has been below a tenth of its earlier speed for 3 s with each of two other hosts. One is not enough, since the fault could be that host's.

**Test.** `card_slows_after_a_fast_move` was not held before the fix. Each case then passed 5 runs of 5, on a loaded machine.

**Cost.** A rack's uplink that falls to a tenth for a long time can now hold the roll, and then fail a patched host.

**Review.** On real processes, a tester killed the controller once the slow card had held the roll, and the roll stayed held. A slow card on only one of the two other hosts did not hold it.
