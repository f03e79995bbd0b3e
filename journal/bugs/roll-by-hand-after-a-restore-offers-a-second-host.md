# roll-by-hand-after-a-restore-offers-a-second-host: a roll with no command called a second host safe while its canary was down

**Fixed.** Found by an independent check of upgrades and restores, by a model.

**How it showed.** A backup was restored while an operator flashed the canary. The roll was submitted again with one host down at most, and offered another host.

**Cause.** A forgotten patch counted as a host down only by its patch lock, which a roll with no command lacks.

**Fix.** That of [the same bug with a command](roll-after-a-restore-overtakes-a-flashing-canary.md).

**Test.** `roll_by_hand_after_a_restore_offers_a_second_host` in tests/bugs, and `Forgotten.ACanaryThatHasYetToShowItsLevelGoesFirstToo`.

**Lead, not run.** A canary that has been off ever since the restore, and has no patch lock, looks like any other silent host. A new roll goes on without it.
