# jobs-restore-forgets-an-untried-canary: after a restore, nobody knew whether a host's patch had been proven

**Open.** Found by an independent check of the fixes to restores, by a model.

**How it showed.** A roll that was submitted again trusted a canary that had only begun its soak. And after a power cut and a restore, hosts that had passed their roll were called failed, which came of [an earlier fix](jobs-restore-trusts-a-failed-host.md).

**Cause.** Only the store knew of a soak, so both went by the level alone.

**Attempt.** `Standing` got a mark that the host's patch is untried, so that the next roll soaks the host, and only such a host fails for being down during a restore. Both cases then passed ten runs of ten. But the added orders shifted the random delays of the unit tests, and two failed: `Losses.AHostThatFailsForOneStaysClosedThoughTheRollToleratesIt` and `SlowSources.OneWhoseTestIsTooShortIsBlamedIfThePatchHasBeenQuickOnManyHosts`. Without the mark they fail for 7 and 2 of the first 8 seeds. Their causes are not known, and must be mended first.

**Test.** `restore_forgets_an_untried_canary` and `restore_after_a_power_cut_fails_sound_hosts` in tests/bugs.
