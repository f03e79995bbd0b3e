# api-silent-source: a move's story said where its guest ran, though only its silent source could know

**Fixed.**

**Found by.** A tester saw the state `handover` outlast a revocation. The other form was found in a review of [the dashboard's fix](api-dashboard-guesses-about-an-unheard-move.md).

**How it showed.** With only the source silent, `ferry migration explain` said that the guest still ran there, while it had been stopped for a handover and ran nowhere (P41). After the source's key was revoked between its commit and the start, it said that the guest was stopped, while it ran there again. The dashboard had the same stories.

**Cause.** A move's view gave a reason to doubt its state only if both of its hosts were silent.

**Fix.** The move's `reason` says that its source can't be heard, and whether its destination has refused the guest. The command and the dashboard then say what is known and what is not, and that neither host should be rebooted. The `state` is still the last that was heard, so it is `handover` after such a refusal: only the source knows whether it has taken the guest back, and a destination's word must not end a move whose image may still be frozen.

**Test.** `silent_source_is_spoken_for`, with `stopped` and with `revoked`. The suite does not check the dashboard's two sentences.

**Cost.** None.

**Review.** A tester froze a source that had been allowed to hand over, once before its commit and once after it. In the first case the move's reason was that its source can't be heard, and `explain` said that the guest may have been handed over since. In the second the move was shown in its handover. The dashboard was not tried.
