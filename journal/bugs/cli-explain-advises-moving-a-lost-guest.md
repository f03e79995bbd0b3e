# cli-explain-advises-moving-a-lost-guest: `ferry migration explain` advised moving a guest that was lost

**Fixed.** Found by an independent check of the dashboard, by a model.

**How it showed.** A move was aborted, and its source then lost power. The advice was still `ferry migrate`.

**Cause.** The command looked only at the move.

**Fix.** For any ended move it looks the guest up. If that no longer runs, it says so, and gives no advice that assumes it does.

**Test.** `explain_advises_moving_a_lost_guest` in tests/bugs.

**Cost.** One more request.
