# jobs-restore-forgets-an-untried-canary: after a restore, nobody knew whether a host's patch had been proven

**Fixed.** Found by an independent check of the fixes to restores, by a model.

**How it showed.** A roll that was submitted again trusted a canary that had only begun its soak. And after a power cut and a restore, hosts that had passed their roll were called failed, which came of [an earlier fix](jobs-restore-trusts-a-failed-host.md).

**Cause.** Only the store knew of a soak, so both went by the level alone.

**Fix.** A host also remembers that its patch is untried. The next roll soaks it, and only such a host fails for being down during a restore.

A first attempt guessed from the store's jobs whether it had gone back, and took the host's present level for the untried one. An independent check, by a model, broke both. The host now keeps the level, and a date that its record has too. A canary that was still in its patch is the next roll's first host.

**Test.** `restore_still_forgets_an_untried_canary`, `restore_forgets_an_untried_canary` and `restore_after_a_power_cut_fails_sound_hosts` in tests/bugs.

**Cost.** Two more writes on each host in each roll.
