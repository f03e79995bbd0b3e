# rolls-canary-cancelled-under-0-4: the canary of a roll that was cancelled under 0.4 got `never_canary` guests

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** After the upgrade, an evacuation sent such a guest to that host.

**Cause.** 0.4 does not mark a patch as untried, and a newer leader did so only in a running roll.

**Fix.** A canary that 0.4 left in its soak is marked too. The mark goes at once if its roll had proven that kind, or had completed.

**Cost.** If that roll is no longer listed, the host stays a last resort until it is rolled again.

**Test.** `canary_cancelled_under_0_4_is_trusted`.
