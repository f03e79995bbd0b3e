# rolls-found-host-gives-a-second-canary: a roll took a canary in the step in which it found another

**Fixed.** Found by the simulator's check of a roll's width.

**How it showed.** A cancelled roll had left a host with the untried patch. The next roll took it on, and called a second host safe at the same moment.

**Cause.** The roll counted its unproven hosts before it looked for hosts that had the patch already.

**Fix.** It looks for those first.

**Cost.** None.

**Test.** `ByHand.AHostThatIsFoundPatchedTakesTheCanarysPlaceAtOnce`.
