# rolls-slow-source-is-never-tested: a sound host failed for a slow source whose guests were all being copied

**Fixed.** Found by a model, by running a unit test with other seeds.

**How it showed.** `SlowSources.OneWhoseTestIsTooShortIsBlamedIfThePatchHasBeenQuickOnManyHosts` failed with 2 of 8 seeds. The roll stayed held for a host that only seemed slow.

**Cause.** The source's test took only a guest that was waiting or parked. If the last one had been released just before the hold, the source was never tested.

**Fix.** The smallest of its pre-copies is then given up for the test.

**Cost.** That guest is copied again.

**Test.** `SlowSources.OneWhoseGuestsAreAllBeingCopiedIsStillTested`.
