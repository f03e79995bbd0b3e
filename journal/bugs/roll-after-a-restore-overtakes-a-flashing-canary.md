# roll-after-a-restore-overtakes-a-flashing-canary: a roll that was submitted again gave an untried patch to a second host

**Fixed.** Found by an independent check of upgrades and restores, by a model.

**How it showed.** A backup was restored while a canary was being flashed or was rebooting. The roll was submitted again with two hosts down at most, and patched another host at once.

**Cause.** A forgotten roll's canary counted only once it showed the new level.

**Fix.** A closed or silent host that is getting the roll's level counts as down and as unproven, and goes first once it can. If it is unheard since the restore, its patch lock stands for its word.

**Test.** `roll_after_a_restore_overtakes_a_flashing_canary` in tests/bugs.

[Another fix](rolls-restore-hides-a-canary.md) covers a canary in a later cell.
