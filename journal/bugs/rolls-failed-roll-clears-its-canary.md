# rolls-failed-roll-clears-its-canary: the end of a failed roll made its untried canary an ordinary host

**Fixed.** Found by a model, by reading the code.

**How it showed.** A roll failed for want of room before its canary had had a guest. That host then took `never_canary` guests, and the next roll did not soak it.

**Cause.** `finish` cleared `untried_level` unless the roll was cancelled.

**Fix.** Only a roll that completes clears it.

**Cost.** None.

**Test.** `Soaks.TheCanaryOfAFailedRollIsStillOne`.
