# upgrade-clears-a-bad-patch: an upgrade of the controller released the rolls that a halted one held

**Fixed.** Found by an independent check of upgrades and restores, by a model.

**How it showed.** Under 0.4 a guest died on a canary, its roll halted, and the host was rescued. A roll of that level in another cell was held. After the upgrade it patched its first host.

**Cause.** Release 0.4 keeps a halted roll's harm in `held`. A newer leader replaced that with `harm`, which 0.4 never writes.

**Fix.** While a roll is halted or being cancelled, a leader stores a copy of what it writes in `held`. If the two differ, an older leader wrote it, and it counts as harm. Taking every such `held` for harm would have made a passing doubt last after each election.

**Test.** `upgrade_clears_a_bad_patch` in tests/bugs.

**Cost.** One more field in a job's record.
