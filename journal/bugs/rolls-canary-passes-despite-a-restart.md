# rolls-canary-passes-despite-a-restart: a canary passed although its guest had restarted on it

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The guest reset itself while it was split, or while its cell had no leader. Conversely, a reboot on another host failed a sound canary (`reboot_elsewhere_fails_a_canary`).

**Cause.** The leader took the first count that it saw of a whole guest for the baseline, and kept that in its memory.

**Fix.** The destination's record gets the source's count as the move is planned, and again if that count rises. This needs nothing new of an agent.
A reboot on the source that no leader saw before the move ended counts against the canary, which is the safe side.

**Cost.** A write of the host's record for each move to a soaking host.

**Test.** `canary_passes_despite_a_restart`, and `Soaks.ARestartFailsTheCanaryThoughItsGuestIsSplitOrTheCellHasNoLeader`.
