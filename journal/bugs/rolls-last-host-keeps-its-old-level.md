# rolls-last-host-keeps-its-old-level: the last host of a roll by hand showed its old level for good

**Fixed.** Found by an independent check of rolls, by a model, on real processes.

**How it showed.** An operator wrote the level file, and ran `ferry host patched` at once. The roll had no soak, and ended with "counts as patched, but is at level 'unpatched'". The next roll patched the host again (P72).

**Cause.** An agent reads that file once a second, and takes its level without a reboot only on the order of an unfinished roll.

**Fix.** A roll does not end within 5 s of opening a host that lacks its level.

**Cost.** A roll whose last host really lacks the level ends 5 s later.

**Test.** `last_host_patched_by_hand_keeps_the_old_level`, which failed before the fix.
