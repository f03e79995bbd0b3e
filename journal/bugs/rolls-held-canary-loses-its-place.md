# rolls-held-canary-loses-its-place: a new roll offered a second host while an earlier roll's canary was being flashed

**Fixed.** Found by an independent check of rolls, by a model, on real processes.

**How it showed.** A roll by hand was cancelled while its canary was off, and was submitted again. Or the canary was cordoned in its flash, and a backup from before the roll was restored. Either way the new roll took another canary at once (P70).

**Cause.** [The rule for an earlier roll's canary](roll-after-a-restore-overtakes-a-flashing-canary.md) passed over any host that was cordoned or had failed, and the end of a roll fails the host that it is patching.

**Fix.** Such a host keeps its place while it has yet to show the level, and is either silent, or closed and not failed.

**Cost.** A canary that never came back holds up the next roll of its level, until it is skipped or dead.

**Test.** `next_roll_by_hand_overtakes_a_flashing_canary` and `roll_after_a_restore_overlooks_a_cordoned_canary`, which both failed before the fix.
